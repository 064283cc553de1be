# `lost-keys` ignored nodes that it could not check

Found by a model that read the code.

**Symptom.** The command exited with 0 and an empty list while nodes did not answer, although their replicas may be gone.

**Cause.** It used the count of unrecorded losses from `fsck`, which takes the replicas of an unchecked node for intact.

**Fix.** It repeats the check for 20 s. Then it prints what is known, names what it could not check, and exits with 1.

**Test.** `LostKeysCommandTest.listsALossOnANodeThatAnswersLate`, whose list is empty without the fix, and `DataLossIT`.

**Cost.** `lost-keys` takes 20 s longer and exits with 1 while a region is cut off.
