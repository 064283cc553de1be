# An interrupted rotation ended admin access

Found by an independent tester, a model that wrote none of the code.

**How it showed.** `key rotate --grace-period 0s` of the only admin key waited for a paused node. After
Ctrl-C, or a crash of the answering node, the old key had expired and nobody had the new secret.

**Cause.** One map update created the new key and expired the old one, before the secret was delivered.

**Fix.** When the command rotates its own key with a grace period under 24 hours, it first creates,
prints and stores the new key, and then withdraws the old one (`OwnKeyRotation`). With a longer grace
period, the old key can repeat the command.

A direct call of `/api/keys/rotate` is one step, so it refuses to give the last permanent admin key less
than a minute. A second tester found that a full map refused the command's first step; admin keys now
use the margin for rotations.

**Limits.** An interruption can leave the old key or an unused one valid; `key list` shows them.

**Cost.** Up to three more admin calls.

**Tests.** `OwnKeyRotationTest`, `AdminIT.refusesToExpireTheOnlyAdminKeyBeforeItsSuccessorIsKnown` and
`LargeMapTest.fullMapPermitsARotationButNoNewKeyExceptForAdmins`.
