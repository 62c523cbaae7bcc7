# prune-blocked-by-mutual-requests

`apply --prune` failed for good once both tenants had a pending request.

- **Status:** fixed
- **Found by:** an independent check of the clients.
- **Symptom:** `modified concurrently` after 10 s of retries, and the file's revocation was not applied.
- **Cause:** `peering_delete` compared the precondition with the other tenant's request, and would have deleted both.
- **Fix:** From feature level 3, a precondition that matches the tenant's own request withdraws only that one. Below it, apply commits the rest and exits with code 1. Only a failed check of the tenant is retried.
- **Cost:** A changed result at level 3.
- **Test:** `TestPruneWithdrawsOnlyItsOwnRequest` and `TestPruneBelowLevel3AppliesAllButTheWithdrawal`, which simulates the rejection: both failed.
