# archived-version-not-found-after-raise

A tenant got 404 for the enforcement of its own older versions, after the raise to level 4 or after a restore. No release had this.

- **Status:** fixed
- **Found by:** comparing each role's answers on real replicas, before and after an upgrade from 0.3.0 with 90 MB of history, a restart and a restore.
- **Symptom:** `GET /v1/versions/N/enforcement` answered 404 for a version in the archive, until the first change after the replica had stored that archive on disk.
  A restart from a snapshot of that time repeated it.
- **Cause:** The lookup read a copy of the history that lacks the archive's index by tenant.
- **Fix:** It takes the tenant's copy, as the read of a version's values does.
- **Cost:** None.
- **Test:** Level 3 of `TestTenantKeepsTheEnforcementOfAVersionWhoseScopeHasLeftMemory`.
