# `force-resume` ended after one missed survey

Found by CI, on a machine that ran at half its usual speed. In `LostCommitsIT`, `shard force-resume --timeout 3min`
started the resume, and then exited with "[sin-1, sin-2, sin-5] are unreachable", although all nodes ran.

**Cause.** Each step of the command surveys the nodes, and omits those that do not answer within 3 s or have
missed heartbeats for as long. The step refused a survey without a majority with status 400, which the command does not
retry. What delayed those three nodes is not known, since their logs were not available. A survey waits
for the event loop of each replica, and the resume was restarting the replicas at that time.
`shard move` refused a silent target in the same way.

**Fix.** Both refusals have status 503. The command prints the reason and retries for 2 minutes, or until
a shorter `--timeout`, and then exits with that reason.

**Test.** `GroupOperationsTest` and `VoterReplacementTest.moveToSilentSpareIsRetryable`.

**Cost.** With nodes that are really down, both commands exit after 2 minutes instead of at once.
