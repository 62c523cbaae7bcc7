# token-list-ignores-tenant

`token list -t TENANT` listed all tokens.

- **Status:** fixed
- **Found by:** an independent check of the clients.
- **Symptom:** The list had the tokens of other tenants and of administrators.
- **Cause:** The command did not read the global flag.
- **Fix:** An explicit `--tenant` filters the list, and must name an existing tenant. `$FABRIC_TENANT` does not filter it.
- **Cost:** None.
- **Test:** `TestTokenListIsFilteredByTenant`.
