# set-quota-lost-update

Concurrent `tenant set-quota` commands reverted each other.

- **Status:** fixed
- **Found by:** an independent check of the clients.
- **Symptom:** Both printed a version, and one limit had its former value.
- **Cause:** The command wrote back the whole quota that it had read, with a precondition only on the id.
- **Fix:** At feature level 3 it sends only the given limits, with `update_fields`. A precondition on the version alone would let a tenant that changes continuously block its own rate limit. Below level 3 the command uses that precondition, and reads again after a 412.
- **Cost:** A new field of operations. Below level 3, a busy tenant can fail a command that omits a limit (`busy-tenant-blocks-set-quota`).
- **Test:** `TestSetQuotaKeepsConcurrentChange`: the other limit was lost in all three cases, of which two simulate the refusal of the field. `TestBusyTenantCannotBlockSetQuota` guards the fix.
