# clone-acknowledges-on-restarted-replica

A copy of a host acknowledged through a replica that had restarted.

- **Status:** fixed
- **Found by:** an independent check of the fixes of the agent and the reconciler
- **Symptom:** A revocation read as enforced although the other replicas knew the original's unclosed stream.
- **Cause:** Each replica knew only the streams that it had seen since its start.
- **Fix:** Complete reports carry the unclosed streams, and the check is repeated once the replica is current. That still
  admitted a copy that dialed before the first complete report. Such a stream is now unverified: it gets deltas, but its acknowledgments count, and it
  replaces the unclosed stream, only after the comparison. Rejected by reasoning: delaying the admission would stop the deltas and
  diagnostics of a restarted replica without a quorum.
- **Cost:** One more stream per host in each complete report. A restarted replica counts its switches' acknowledgments only once it has been current
  and has the complete report of each reachable replica.
- **Test:** The case "restarted replica" of `TestCopyNeverAcknowledgesForAProcessWithAnUnclosedStream`, in which the
  acknowledgment counted. So it did in `TestRestartedReplicaCountsNoAcknowledgmentBeforeTheCompleteReports`.
