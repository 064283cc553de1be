# What JRaft's timers and pools really do

Reading the source of JRaft 1.4.1 showed three assumptions of ours that it does not meet.

| Assumption | JRaft | Change | Test |
|---|---|---|---|
| `resetElectionTimeoutMs` lengthens a candidate's wait | It leaves the vote timer alone, and reports no candidate's timeout | `NodeTimers` resets the private timers. A third term without a leader counts as a timeout. | `SlowMessagesTest` |
| An idle leader stays while heartbeats are answered within the timeout | It counts from the sending of the last answered request, and sends the next only after the answer, so two round trips must fit | The lease is the election timeout plus the last heartbeat's round trip. No read depends on it. | `SlowMessagesTest` |
| Every task of the log manager only builds a request | Its task at a shutdown blocks on a full disk queue, and ran on the loop of all groups | Only tasks that capture a waiter run there | `JraftRuntimeTest` |

Two of the changes depend on private names of JRaft. A renamed timer fails at the start, and the tests pin the rest.

An independent tester, a model, raised all round trips of an idle spread map to 700 ms. Its leader stayed for the 20 s of observation, and a key
was created. At 1.4 s, just below the election timeout, the leader changed once and then stayed, and `key create` ran into its timeout.
The blocking task at a shutdown was not tested on processes.
