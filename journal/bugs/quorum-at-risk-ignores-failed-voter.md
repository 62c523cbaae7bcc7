# quorum-at-risk-ignores-failed-voter

`FabricQuorumAtRisk` did not fire while a voter was `storage_failed`.

- **Status:** fixed
- **Found by:** an independent check of the operator's tools.
- **Symptom:** `fabric_consensus_reachable_voters` stayed 3.
- **Cause:** Any message counted, and a replica without an engine still sends state summaries.
- **Fix:** The leader, whose value the alert uses, counts a voter only if it has answered Raft within 2 s and
  replicates.
- **Cost:** The count is also lower while a voter fetches a snapshot.
- **Test:** `TestVoterWithFailedStorageIsNotCountedAsReachable`, which timed out with the former count.
