# old-export-recreates-deleted-tenant

Once the deletion had left the history's window, a stale export recreated the deleted tenant.

- **Status:** fixed
- **Found by:** an independent check of the clients' fixes.
- **Symptom:** Exit code 0, with a peering that the other tenant had ended.
- **Cause:** The planner looked only at the exported version's entry, which the archive drops together with the tenant.
- **Fix:** If that entry is missing or incomplete, it looks for a later `tenant_delete` of the name. A query with the tenant filter did not find the archived deletion, so it reads the unfiltered history. The rule of `peer-deletion-hides-stale-export` has replaced this check.
- **Second fix:** An export has `origin`, a hash of the cluster's id and the tenant's name. If it matches and the tenant is absent, the tenant was deleted, unless a restore discarded the exported version. A file without the field, as from 0.3.0, still depends on the history.
- **Cost:** Such an apply reads the history after the exported version. A deletion that has expired from the archive too is not found.
- **Test:** `TestExpiredDeletionStillRefusesStaleExport` and `TestExportCreatesItsTenantInAnotherClusterAndAfterARestore` cover the second fix. `TestArchivedDeletionStillRefusesStaleExport`, with a simulated archive: the tenant was created.

## Options after the expiry

The last was implemented. After the expiry, the cluster has no record of the name, so the file cannot be told from a renamed export or one of another
cluster, which is promised to apply. Refusing whenever a deletion may have expired breaks that promise. Keeping every deleted name takes unbounded
memory. A new field with a hash of the cluster's identity and the tenant's name would decide it, for later exports only.
