# slow-learner-never-promoted

Under steady writes, a learner that was over 50 ms behind never voted.

- **Status:** fixed
- **Found by:** an independent check of consensus.
- **Symptom:** It stayed a learner, and the cluster did not survive the loss of its leader.
- **Cause:** Promotion required the commit index of the previous tick.
- **Fix:** A learner catches up in rounds, each to the commit index of the round's start. It is promoted after a round
  within a limit that starts at 0.4 s and doubles with each round.
  `FabricQuorumAtRisk` also fires while only two replicas vote.
- **Cost:** A permanently slow replica votes, and then slows commits whenever the majority needs it.
- **Test:** `TestSlowClusterWithOneReplicaDownMakesProgress`, which timed out without the fixes, and
  `TestLearnerWithAConstantLagCatchesUp`.
