# busy-tenant-blocks-set-quota

Below feature level 3, the first fix of `set-quota-lost-update` let a busy tenant block `tenant set-quota`.

- **Status:** fixed
- **Found by:** an independent check of the clients' fixes.
- **Symptom:** 412 for every command while the tenant made 400 changes a second.
- **Cause:** The only precondition there is the tenant's version, which each of its changes raises.
- **Fix:** After five 412s, or at once with an idempotency key, the command writes without that precondition. It then reads the history between its read and its write, and fails with both versions if another `tenant_update` is there.
- **Cost:** Below level 3, a concurrent change of a quota can then still be reverted, but the command says so and exits with code 1.
- **Test:** `TestBusyTenantCannotBlockSetQuotaBelowLevel3`: the command failed.
