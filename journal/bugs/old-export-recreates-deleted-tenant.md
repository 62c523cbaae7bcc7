# old-export-recreates-deleted-tenant

Once the deletion had left the history's window, a stale export recreated the deleted tenant.

- **Status:** fixed
- **Found by:** an independent check of the clients' fixes.
- **Symptom:** Exit code 0, with a peering that the other tenant had ended.
- **Cause:** The planner looked only at the exported version's entry, which the archive drops together with the tenant.
- **Fix:** If that entry is missing or incomplete, it looks for a later `tenant_delete` of the name. A query with the tenant filter did not find the archived deletion, so it reads the unfiltered history. The rule of `peer-deletion-hides-stale-export` has replaced this check.
- **Cost:** Such an apply reads the history after the exported version. A deletion that has expired from the archive too is not found.
- **Test:** `TestArchivedDeletionStillRefusesStaleExport`, with a simulated archive: the tenant was created.
