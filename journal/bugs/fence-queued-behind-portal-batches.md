# fence-queued-behind-portal-batches

While a portal's batches overloaded a replica, `host_fence` was refused as the heaviest tenant.

- **Status:** fixed
- **Found by:** an independent check of the state machine.
- **Symptom:** Fences waited 2 s and got 429.
- **Cause:** Batches of several tenants and operations without a tenant shared the load of the empty name.
- **Fix:** Those batches count as `MultipleTenants`, and work without a tenant counts for its token.
- **Cost:** None.
- **Test:** `TestFenceDoesNotShareTheLoadOfMixedBatches` gets `ErrOverloaded` if a mixed batch has the empty name.
