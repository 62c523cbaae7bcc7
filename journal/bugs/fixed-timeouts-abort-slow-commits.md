# fixed-timeouts-abort-slow-commits

Joins, removals, leadership transfers and the quorum read of the status timed out although they made progress.

- **Status:** fixed
- **Found by:** an independent check of the fixes for slow disks.
- **Symptom:** With syncs of 1.7 s, a removal got 409 "2 of 2 voters would be unreachable", and a stopping leader transferred nothing. With
  syncs of 4 s, a replica did not join in 90 s. The status had `"quorum": false` if its read took over 800 ms.
- **Cause:** Their timeouts were constants, like that for the first frame of a call, and Raft aborts a transfer after one election timeout.
- **Fix:** `Node.WithCommitTimeout` adds the time for the log writes of the work. Link reports carry each replica's last write duration in two
  bytes that earlier releases ignore. Calls to join or for evidence send empty frames while they wait, and Raft's clock stands still during a
  transfer. The status waits for its read for 3 s, as the pending list does, and the API's quorum reads add the measured latency.
- **Cost:** With syncs of 1.7 s under load, a leader exits after 18 to 28 s instead of 5 s. A removal then outlasts the default `--timeout` of
  `fabricctl`, which reports an unknown outcome. With syncs of 4 s, a join took 33 s and a removal 39 s. A replica that has just lost its quorum
  answers the status after up to 2 s. A peer's first slow write cannot be told from a hung disk, so the first removal can still be refused.
- **Failed attempt:** With time for three commits, 1 of 10 transfers did not complete. Its cause was not traced. A transfer now gets four.
- **Test:** `TestJoinOutlastsTheIdleTimeoutOfACall`, `TestRemovalAwaitsSlowDisks`, `TestLeadershipTransferAwaitsSlowDisks` and
  `TestStatusHasQuorumWhileTheReplicaAppliesABacklog` failed without the fix. Long round trips were not run.
