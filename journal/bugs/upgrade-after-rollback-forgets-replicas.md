# upgrade-after-rollback-forgets-replicas

A switch that was rolled back and upgraded again forgot the replicas that it had learned in between. No release had this bug.

- **Status:** fixed
- **Found by:** an independent check of the operator's tools.
- **Symptom:** It dialed only removed replicas.
- **Cause:** An earlier release saves its list without the enrollment's id, so the fix of `rehearsal-switch-stops-production` ignored it.
- **Fix:** A list without an id is used if its file is newer than the enrolled one.
- **Cost:** That depends on file times. A former cluster's list survives if an earlier release rewrote it after the enrollment, or the clock stepped back.
- **Test:** `TestReplicasThatAnEarlierReleaseSavedAreUsedOnlyIfTheyFollowTheEnrollment`, which lacked the replica without the fix.
