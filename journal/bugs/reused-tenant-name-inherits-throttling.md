# reused-tenant-name-inherits-throttling

A new tenant inherited the throttling of a deleted tenant with its name.

- **Status:** fixed
- **Found by:** an independent check of the state machine.
- **Symptom:** The new tenant's first changes got 429.
- **Cause:** Accounts and flooding are keyed by name.
- **Fix:** Each replica resets them when it applies the creation of a tenant, or installs a snapshot that has a new one.
- **Cost:** None.
- **Test:** `TestNewTenantDoesNotInheritThrottling` found the new tenant flooding.
