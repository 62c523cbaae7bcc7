# queue-wait-stays-on-isolated-replica

A queue's wait stayed on a replica without a quorum.

- **Status:** fixed
- **Found by:** an independent check of the clients.
- **Symptom:** A local, pending result long after the majority reported "enforced".
- **Cause:** The poll ignored `local`.
- **Fix:** It asks the other replicas after a local line, like every other call.
- **Cost:** None.
- **Test:** `TestLocalAnswerIsNeverEnforced`: the queue, `CommitBatch` and a short `CommitWithOptions` returned the local answer.
