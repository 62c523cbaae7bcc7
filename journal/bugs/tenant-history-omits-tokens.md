# tenant-history-omits-tokens

`history -t` omitted the creation of that tenant's tokens.

- **Status:** fixed
- **Found by:** a review of operators' tasks.
- **Symptom:** A tenant could not see who had been given access to it.
- **Cause:** A token is the provider's record, so its version had no fragment for the tenant.
- **Fix:** From level 4, the creation and deletion of a tenant's token are in that tenant's history. They do not change its policy.
- **Cost:** One fragment for each such version.
- **Test:** `test/cli/testdata/suspension.txtar`.
