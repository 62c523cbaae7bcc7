# failed-successor-blocks-writes

A stopping leader blocked writes for up to 45 s if its successor failed during the transfer. No release had this bug.

- **Status:** fixed
- **Found by:** an independent check of the fix for `fixed-timeouts-abort-slow-commits`.
- **Symptom:** With five replicas and syncs of 1 s, the leader exited 21 s after its successor was killed, and the next commit took 35 s.
- **Cause:** The transfer got the time for eight writes to the slowest disk, whatever the successor's state. One slow last write of any
  replica was enough. The leader accepts no proposal meanwhile, and its heartbeats prevent an election.
- **Fix:** After 1 s, a leader continues only while the successor's link report is recent and shows working links and no overdue write.
  In that run, it exits after 2 s, also for a paused successor. The next commit took 20 and 24 s, against 21 and 25 s after killing both at once.
- **Cost:** A successor of a release without link reports gets only 1 s, as it did in that release.
- **Test:** `TestLeadershipTransferEndsWhenTheSuccessorFails` failed without the fix for a killed and an unreachable successor, and for a hung disk.

By reading, no safety depends on the leader's Raft clock, which stands still during a transfer. Each read is confirmed by a majority
(`ReadOnlySafe`), followers count their own ticks, and the failure detector and `isQuorumLost` count the engine's.
