# flood-refuses-operator-change

A tenant within its rate limit got an operator's large changes refused.

- **Status:** fixed
- **Found by:** an independent check of the documented exceptions.
- **Symptom:** 18 of 20 deletions got 429 while the tenant repeated a rejected one.
- **Cause:** Operators' accounts shared their lanes with tenants' tokens.
- **Fix:** They have lanes of their own.
- **Cost:** An operator's large request and a tenant's can run at the same time, each with its share.
- **Test:** `TestTenantCannotDelayOperatorsSmallChanges` was refused.
