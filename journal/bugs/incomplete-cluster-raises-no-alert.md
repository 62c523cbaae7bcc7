# incomplete-cluster-raises-no-alert

No alert covered a sole replica below `--expected-replicas`, or a dead replica that does not vote yet.

- **Status:** fixed
- **Found by:** an independent check of the alerting rules, by reading.
- **Symptom:** The first replica refused every write, and exported `has_quorum` 1. Beside one voter or at least three, a dead learner fired nothing.
- **Cause:** The gauge ignored the expected count, and `FabricReplicaUnreachable` compared only voters.
- **Fix:** The gauge is 0 until the cluster is complete. The alert also fires on the new gauge `consensus_unreachable_learners`.
- **Cost:** The alerts also fire during a slow installation, and if a replica starts over 30 s after its `join`.
- **Test:** `TestIncompleteClusterReportsNoQuorum`, `TestUnreachableLearnerIsCounted`, and a case of `TestEveryAlertFiresAndIsDocumented`.
