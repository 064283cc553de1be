# One stalled disk stopped a shard's writes

Found by an independent tester, a model that wrote none of the code.

**Symptom.** With the file system of a shard's leader frozen, the shard refused writes from about 1,024 entries
later until the freeze ended. There was no election, and `status` said `HEALTHY`.

**Cause.** Only a failed write stopped a replica. Heartbeats need neither the disk nor the shard's event loop, so
the leader kept its followers while the queue of its own log filled.

**Fix.** A replica whose log has completed no pending write for 4 s, or whose event loop has not run for 8 s,
stops exchanging Raft messages. To its group that is a partition, which Raft already handles, and the leader
balancer does not count it as live. Restarting the replica, as after an I/O error, would turn one slow moment of
five disks into a resume, which ends every upload in progress.

**Test.** `StalledReplicaTest`, which blocks the log on a FIFO.

**Without the fix.** If a stalled replica keeps exchanging Raft messages, neither a leader with a blocked log
nor one with a blocked event loop is replaced within 2 minutes.

**Cost.** Two atomic updates per log write and a clock reading per Raft message. If three voters' disks stall
together for over 4 s, the shard now also refuses reads until one recovers.
