# port-update-batch-blocks-all-replicas

A batch of `port_update` operations escaped the budget of a batch.

- **Status:** fixed
- **Found by:** an independent check of the API's fixes.
- **Symptom:** It cost each replica 1.7 s and 400 MiB.
- **Cause:** Each write encodes the stored port, which had 256 groups.
- **Fix:** The budget counts the stored lists of a large port, and those that the batch's earlier operations may have given it.
- **Cost:** Such a batch needs several round trips.
- **Test:** `TestBudgetCountsTheStoredGroupsOfAnUpdatedPort` got no refusal.
