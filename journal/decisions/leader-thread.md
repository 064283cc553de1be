# A commit's path through a loaded index

## Problem

At full size a commit took 9 to 10 ms in the index, against 3.3 for an echo and a sync. In a later run, with a loaded network and up
to four stolen cores of eight, the means were 3.7 in the queue, 9.3 for replication and 5.1 for applying. A leader's own thread took 48 µs
per commit, or 0.7 cores. On a slower machine it saturated, and commits waited over 200 ms for seconds.
