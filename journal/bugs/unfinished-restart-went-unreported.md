# An unfinished rolling restart kept a gateway unready without a warning

Found by an independent tester, a model that wrote none of the code.

**Symptom.** After `rolling-restart --timeout` had expired, the gateway that it had just restarted stayed unready, and
`status` gave no cause.

**Cause.** The map marks the node until the command's next step, and no warning read that mark.

**Fix.** `status` names the node, and the two commands that clear the mark. The node stays unready until one of them runs:
a new boot may be an unrelated reboot, after which the command still restarts it, so it must stay drained.

**Test.** `RestartWarningTest`, which fails without the fix.
