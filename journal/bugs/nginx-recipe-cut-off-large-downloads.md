# The nginx recipe cut off slow downloads above 1 GiB

Found by an independent tester, a model that wrote none of the code.

**Symptom.** A presigned GET of 1,100 MiB through the documented block, read at 100 Mbps, got 200 and ended
after about 1,040 MiB. The same download directly from the gateway completed.

**Cause.** nginx filled its temporary file of 1 GiB, and read nothing for 86 s while the viewer drained it.
The gateway closes a download after 60 s without progress.

**Fix.** The block sets `proxy_max_temp_file_size 0`, so nginx reads at the viewer's rate.

**Test.** `check_slow_viewer` in `client-tests/nginx_recipe_check.py`. It checks the cause, with 20 MiB: without
the setting, nginx reports a temporary file.

**Cost.** An uncached download keeps its connection to the gateway until the viewer has read it.
