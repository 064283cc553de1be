# `lost-keys` did not mention the buckets of a lost home

Left over from [the removal of a destroyed home](destroyed-home-blocks-commands.md). Who found it was not recorded.

**Symptom.** After `region remove-lost` of a second home, the command's list was empty although all objects of that
home's buckets were lost.

**Cause.** It reads the keys from the shards, and a lost home has none.

**Fix.** `/api/buckets` marks such a bucket with `is_lost`, and the command names each on standard error.

**Test.** `LostHomeIT`.

**Cost.** One more call per run.
