# A replica with a bad sector was never rebuilt in some locales

Listed as a known issue by a model that worked on the project, and reproduced by the test below.

**Symptom.** In the locale `ja_JP.EUC-JP`, an index replica whose file gave `EIO` retried forever.

**Cause.** RocksDB reports `errno` only as the C library's translated message, which its Java binding decodes as
UTF-8. In another encoding the text was garbled and matched no `SystemError`. `ENOSPC` takes the same path.

**Fix.** `SystemError` sets `LC_MESSAGES` to `C` in the process, before RocksDB is loaded. Setting it in the
launcher was rejected, because `LC_ALL` overrides it.

**Test.** `TranslatedErrorTest`, which builds that locale and needs glibc's locale sources.

**Cost.** A node's system errors are in English, except those early in its start.
