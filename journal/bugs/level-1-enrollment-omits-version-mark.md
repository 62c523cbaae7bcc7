# level-1-enrollment-omits-version-mark

A machine that returned after a spare, and enrolled at feature level 1 after a restart of the replicas, kept its outdated table.

- **Status:** fixed
- **Found by:** an independent check of the fix of [level-1-spare-is-not-counted-at-enrollment](level-1-spare-is-not-counted-at-enrollment.md).
- **Symptom:** Started without a connection after the raise to level 3, it passed 20 of 20 revoked packets while the revocation read as enforced.
- **Cause:** Without a confirmed applied version, the version mark was `EnrolledVersion`, which level 1 leaves 0.
- **Fix:** It is then the version of the host's record, which the enrollment has set.
- **Cost:** [enrollment-discards-current-table](enrollment-discards-current-table.md) applies at level 1 too.
- **Test:** `TestEnrollmentAtLevel1AfterARestartOutdatesTheFormerTable`, which failed without the fix. The bug's script passes.
