# apply-wait-enforces-discarded-version

`apply --wait` printed "enforced" for a version that a restore had discarded.

- **Status:** fixed
- **Found by:** an independent check of the clients.
- **Symptom:** The cluster was lost in the first second of the wait and restored before its end. The revoked packets were delivered.
- **Cause:** A tenant's wait has no cursor before its first answer, and `apply` did not await its own version.
- **Fix:** That of [apply-wait-answers-for-recreated-tenant](apply-wait-answers-for-recreated-tenant.md). The discarded version answers 410.
- **Cost:** See there.
- **Test:** `TestApplyDoesNotReportTheEnforcementOfALaterTenant` covers the wait for the version.
