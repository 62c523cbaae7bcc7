# returned-machine-at-same-address-is-not-awaited

A machine that enrolled again after a spare had run at its address forwarded by its old table, while a revocation read as enforced.

- **Status:** fixed
- **Found by:** an independent check of the fix of [returned-machine-is-not-awaited](returned-machine-is-not-awaited.md).
- **Symptom:** 20 of 20 revoked packets passed.
- **Cause:** The spare's acknowledgments counted for the host, and only a changed address discarded them.
- **Fix:** The enrollment response has `min_table_version`. `enroll` raises the version mark to it, so the switch discards an older table.
- **Cost:** [enrollment-discards-current-table](enrollment-discards-current-table.md).
- **Test:** `TestEnrollmentDiscardsOnlyATableThatASpareMayHaveOutdated` failed without the fix.
