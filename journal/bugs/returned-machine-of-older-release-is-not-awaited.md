# returned-machine-of-older-release-is-not-awaited

A repaired machine that had missed the upgrade enrolled again, and kept a table that its spare had outdated.

- **Status:** fixed
- **Found by:** an independent check of the operator's tools.
- **Symptom:** 20 of 20 revoked packets passed while the revocation read as enforced.
- **Cause:** An earlier release's `enroll` ignores `min_table_version`.
- **Fix:** From level 3, the enrollment of a host that may have had another machine needs the header `Fabric-Version-Marks: true`.
  The refusal precedes the commit. If the switch is started nevertheless, even a restarted replica answers "Outdated", from the host's
  latest installation. If it is also cut off, it is a case of the open [silent-machine-is-not-awaited](silent-machine-is-not-awaited.md).
  The bug's script does that by default, and then still fails.
- **Cost:** Such a host must be upgraded before it enrolls, and a custom HTTP client must send the header.
- **Test:** `TestEarlierReleaseCannotEnrollAHostThatMayHaveHadASpare` and `TestRestartedReplicaOutdatesTheTableOfARejectedFormerMachine`, which failed without the fix.
