# rolled-back-network-deletions-block-all-replicas

A batch of rejected network deletions blocked every replica for 20 s.

- **Status:** fixed
- **Found by:** an independent check of the state machine.
- **Symptom:** Each transaction deleted and restored 1,000 peering requests.
- **Cause:** That of [tenant-batch-blocks-all-replicas](tenant-batch-blocks-all-replicas.md). The estimate ignored peerings.
- **Fix:** The budget of a batch counts the peerings of a deleted network.
- **Cost:** The same.
- **Test:** `TestBudgetCountsThePeeringsOfADeletedNetwork` admits all deletions if the estimate omits the peerings.
