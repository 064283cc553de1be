# A stale copy of a disk hid a longer open file

Found by an independent review by a model, from the code. A unit test reproduced it.

**Symptom.** An operator copies the disk of a running node, and later configures the copy while the original stays mounted. Bytes that were
acknowledged after the copy were missing from that replica.

**Cause.** Of two files with one name and size, `DiskSet` took that on the configured disk. But a reused file and a journal file have their size from the start.

**Fix.** The start compares the valid bytes of an open replica's files, and replays every copy of a journal file. That also deletes
the second copy, which used to stay until the next start.

A sealed file whose `stat` fails still ranks last. The retired disk is usually the failing one, and a short copy is found and repaired.

**Cost.** A start reads the tail of each duplicate open file.

**Test.** `MultipleDisksTest.prefersTheRetiredDisksLaterBytesToAStaleCopyOfEqualSize`.
