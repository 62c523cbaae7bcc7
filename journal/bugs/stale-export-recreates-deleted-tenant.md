# stale-export-recreates-deleted-tenant

A stale export recreated a deleted tenant and its ended peering.

- **Status:** fixed
- **Found by:** an independent check of the clients.
- **Symptom:** Exit code 0 instead of 412.
- **Cause:** The planner looked for the tenant among the entry's operations, which list a peering operation only under the acting tenant.
- **Fix:** It also looks at the entry's `tenants`. The rule of `peer-deletion-hides-stale-export` has replaced this check.
- **Cost:** None.
- **Test:** `TestStaleExportDoesNotRecreateTenantAfterPeerAccepted`: no error.
