# rehearsal-switch-stops-production

A former production host that enrolled in a rehearsal superseded production.

- **Status:** fixed
- **Found by:** an independent check of the operator's tools.
- **Symptom:** About 3 s after the rehearsal's replica stopped, all production replicas were superseded.
- **Cause:** The switch merged the replica list in its state directory into a later enrollment, and its Hello to production had the rehearsal's later epoch.
- **Fix:** `enroll` writes a random id into `addresses.json`, and the saved list carries it. A start ignores the list of another enrollment. A running switch
  adopts the id of a later enrollment that names one of its cluster's replicas.
- **Cost:** See `upgrade-after-rollback-forgets-replicas`.
- **Test:** `TestSavedReplicasOutliveOnlyAnEnrollmentInTheirCluster`.
