# disputed-replica-gives-no-stale-backup

Replicas whose states differ refused the `--stale` backups that the manual's recovery compares.

- **Status:** fixed
- **Found by:** an independent check of the operator's tools.
- **Symptom:** With one of three replicas down and a flipped bit in another, `backup save --stale` got 503 from both.
- **Cause:** A disputed replica has a Raft quorum, so the request became a linearizable read, which it refuses.
- **Fix:** It serves the backup as a replica without a quorum does: only to a local client that can read its data directory.
- **Cost:** None.
- **Test:** `TestDisputedReplicaGivesAStaleBackup`.
