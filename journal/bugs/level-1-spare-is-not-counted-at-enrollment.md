# level-1-spare-is-not-counted-at-enrollment

A machine whose spare had enrolled at feature level 1 kept its outdated table when it enrolled again.

- **Status:** fixed
- **Found by:** an independent check of the operator's tools.
- **Symptom:** 20 of 20 revoked packets passed while the revocation read as enforced.
- **Cause:** Level 1 records no enrollment, so the host seemed to have had only one.
- **Fix:** A host that was created at level 1 may have had several machines.
- **Cost:** Below level 3, [enrollment-discards-current-table](enrollment-discards-current-table.md) applies to its second enrollment.
- **Test:** `TestSpareThatEnrolledAtLevel1OutdatesTheFormerTable`, which failed without the fix.
