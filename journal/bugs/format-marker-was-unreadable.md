# A node could not read the marker of a replaced disk

Found by an independent tester, a model that wrote none of the code, before the release.

**Symptom.** A disk was replaced, its directory given to the service's user, and `homeward disk format` run as root. The command
reported success, but the node started without the disk: `AccessDeniedException` for `.new-disk`. It worked if root owned the directory.

**Cause.** The marker has mode 0600, and changed its owner only together with the directory. A node reads its content only in a
directory that it has used before, so a first start hid the fault.

**Fix.** A marker that root writes always goes to the owner of the node's private key.

**Test.** `DiskCommandsTest.givesTheMarkerToTheNodesUserIfThatAlreadyOwnsTheDirectory` failed before. It runs only as root.
