# clone-acknowledges-on-restarted-replica

A copy of a host acknowledged through a replica that had restarted.

- **Status:** fixed
- **Found by:** an independent check of the fixes of the agent and the reconciler
- **Symptom:** A revocation read as enforced although the other replicas knew the original's unclosed stream.
- **Cause:** Each replica knew only the streams that it had seen since its start.
- **Fix:** Complete reports carry the unclosed streams, and the check is repeated once the replica is current.
- **Cost:** One more stream per host in each complete report.
- **Test:** The case "restarted replica" of `TestCopyNeverAcknowledgesForAProcessWithAnUnclosedStream`, in which the
  acknowledgment counted.
