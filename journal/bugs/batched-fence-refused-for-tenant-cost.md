# batched-fence-refused-for-tenant-cost

A `host_fence` in a batch was refused for a tenant's cost.

- **Status:** fixed
- **Found by:** an independent check of earlier leads.
- **Symptom:** The fence got the 429 of an evacuation that began with `host_update`.
- **Cause:** Work and refusals were keyed by the first operation's tenant. All operations without a tenant also shared one order,
  so a fence after the evacuation was refused too.
- **Fix:** They are keyed by the payer. A fence is ordered only after changes of its own host.
- **Cost:** None.
- **Test:** `TestRefusalInABatchSpreadsOnlyToDependentTransactions` got other statuses.
