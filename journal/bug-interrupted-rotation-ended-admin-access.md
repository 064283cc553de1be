# An interrupted rotation ended admin access

Found by an independent tester, a model that wrote none of the code.

**How it showed.** `key rotate --grace-period 0s` of the only admin key waited for a paused node. After
Ctrl-C, or a crash of the answering node, the old key had expired and nobody had the new secret.

**Cause.** One map update created the new key and expired the old one, before the secret was delivered.

**Fix.** When the command rotates its own key with a grace period under 24 hours, it first creates,
prints and stores the new key, and then withdraws the old one (`OwnKeyRotation`). With a longer grace
period, the old key can repeat the command.

**Limits.** A direct call of `/api/keys/rotate` is still one step. An interruption can leave the old
key or an unused one valid; `key list` shows them.

**Cost.** Up to three more admin calls. The API is unchanged.

**Test.** `OwnKeyRotationTest`.
