# supersede-omits-replicas-added-after-backup

Replicas that joined after the backup were neither stopped nor listed.

- **Status:** fixed
- **Found by:** an independent check of the operator's tools.
- **Symptom:** They kept their quorum, and reported a revocation as enforced that the restored cluster lacked.
- **Cause:** Only the backup's members were called. A dial that met another name ended before either side saw an epoch.
- **Fix:** `supersede` also calls every member that a reachable former replica names, in its evidence or in its confirmation. A replica that meets another name at a peer's address asks it for its epoch. The output says which replicas it covers.
- **Cost:** A later replica stays unknown if no reachable replica names it and it dials no address of the restored cluster. A replica of an earlier release still ignores another name.
- **Test:** `TestSupersedeFindsReplicasAddedAfterBackup` (nothing was listed) and `TestReplicaRestoredUnderAnotherNameSupersedesItsCallers` (they kept running).
