# read-only-survivor-gives-no-stale-backup

A survivor that restarted on a read-only disk gave no stale backup.

- **Status:** fixed
- **Found by:** an independent check of the operator's tools.
- **Symptom:** `backup save --stale` got 503.
- **Cause:** Only an engine filled the state machine, and an engine needs a writable log.
- **Fix:** After a storage failure, an empty state machine replays the stored commits if they pass every check of a normal start.
- **Cost:** Each retry on an unreadable disk reads it twice.
- **Test:** `TestRestartedSurvivorWithUnwritableLogReplaysItsCommits`.
