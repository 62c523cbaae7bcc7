# busy-tenant-blocks-set-quota

Below feature level 3, the fix of `set-quota-lost-update` lets a busy tenant block `tenant set-quota`.

- **Status:** fixed
- **Found by:** an independent check of the clients' fixes.
- **Symptom:** 412 for every command while the tenant made 400 changes a second.
- **Cause:** The only precondition there is the tenant's version, which each of its changes raises.
- **Fix:** A command with every limit copies nothing and needs no precondition, and the refusal names those flags. A first attempt dropped the precondition after five conflicts or with a key, which lost updates (`keyed-set-quota-loses-update`). Levels 1 and 2 have no precondition on the quota alone, and their results cannot change.
- **Cost:** None.
- **Test:** `TestBusyTenantCannotBlockSetQuota`.

## Why levels 1 and 2 had no fix

Since 0.4.0 those levels accept no write, and the fallback is deleted.

Below level 3, `tenant_update` replaces the whole quota, and its only preconditions are the tenant's id and version. Between the command's read
and its write, let another request change either a rule or an omitted limit. Both give the tenant the same id and version, so any transaction or
batch commits after both or after neither. Committing reverts the saved limit in the second case, and the history has no values from which to
repair that. A check by the proposing replica misses entries that other replicas have in flight, and a new check in `Apply` would make released
replicas diverge. The repetition's 422 has the same cause: its body has a later version, and a key stores only a hash of the first. Level 3 ends both.
