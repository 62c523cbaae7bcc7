# read-only-token-blocks-administrator-apply

A read-only token's reads of one tenant made an administrator's commands for that tenant fail.

- **Status:** fixed
- **Found by:** an independent check of the clients and the API.
- **Symptom:** While 80 connections listed the tenant's groups, `apply --prune` got 429 until its timeout.
- **Cause:** All operators' tokens shared one account per tenant, whose queue was always full.
- **Fix:** Read-only tokens have accounts and lanes of their own.
- **Cost:** Reads can use two more shares of 20% of a core.
- **Test:** `TestReadOnlyTokensCannotDelayAnAdministratorsRead` got 429.
