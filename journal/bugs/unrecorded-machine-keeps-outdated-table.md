# unrecorded-machine-keeps-outdated-table

A former machine kept a table that preceded a revocation which its spare had acknowledged.

- **Status:** fixed
- **Found by:** an independent check of an unreleased fix of [slow-commits-delay-enrolled-switch](slow-commits-delay-enrolled-switch.md), which caused it.
- **Symptom:** The machine enrolled again while its spare ran, and got a table from a follower that was partitioned and then crashed. The spare
  acknowledged a revocation, which read as enforced. After a restart of all replicas and another enrollment, the machine delivered 20 of 20 revoked packets.
- **Cause:** The machine got its table before its installation was recorded, and the proposal was lost. The spare's session preceded the
  enrollment, so it acknowledged without a new record. `GetMinTableVersion` returned the version of the spare's old record, which the table exceeded.
- **Fix:** That fix is reverted: a new installation gets no delta before its record is committed.
- **Cost:** slow-commits-delay-enrolled-switch is open again.
- **Test:** `TestFirstDeltaAfterAnEnrollmentFollowsTheRecordOfItsInstallation`.
