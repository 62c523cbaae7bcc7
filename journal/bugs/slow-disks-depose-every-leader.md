# slow-disks-depose-every-leader

With syncs of 1.7 s on all replicas, every leader resigned and nothing committed.

- **Status:** fixed
- **Found by:** an independent check of consensus.
- **Symptom:** Each leader resigned with "no majority stores its entries".
- **Cause:** A commit can take two log writes, and the commit watchdog had a fixed timeout of 3 s.
- **Fix:** The timeout adds twice the duration of the leader's own log write. For the case that only the followers are
  slow, it doubles with each resignation and shrinks only after fast commits. An election lasts at least three local
  writes, and its timeout grows up to 48 s, but only across terms without a leader. Raising that limit for all terms
  would have slowed failover after a series of ordinary crashes.
  With slow followers only, doubling alone still took two resignations and 70 s, so the leader also waits 30 s longer
  while a majority echoes its probes. With two slow disks and the leader killed, the election took 21 s.
- **Cost:** A leader that has resigned before notices a link that loses large packets later, until it has had fast
  commits.
- **Test:** `TestSlowDisksStillCommit`, which timed out without the fix. `TestLeaderAwaitsTwoWritesToADiskLikeItsOwn`,
  `TestTimeoutDoublesWithEachResignationAndShrinksOnlyUnderAHealthyLeader` and `TestTimeoutsGrowFurtherWhileElectionsFail` cover the rules.
  Two older tests now state their preconditions: terms with a leader, and no recent transfer or slow write.
