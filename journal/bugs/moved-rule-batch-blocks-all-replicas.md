# moved-rule-batch-blocks-all-replicas

A tenant's batch of updates of one moved rule blocked every replica.

- **Status:** fixed
- **Found by:** an independent check of the clients and the API.
- **Symptom:** After the tenant had deleted 20,000 networks while a host was down, 1,000 updates blocked other requests for 4.1 s.
- **Cause:** Each change of a moved rule lists every network of its tenant that a host may hold, deleted ones too. Neither the
  batch's budget nor the charge counted that list.
- **Fix:** The budget counts it for a rule that has moved or may move in the batch, and for the deletion of a network or a tenant.
  The applier charges it as work. Other requests then took less than 0.05 s.
- **Cost:** Such a batch needs several round trips. One transaction still takes time in proportion to the list, and is paced for it.
- **Test:** `TestBudgetCountsTheDeletedNetworksThatAMovedRuleAwaits` admitted all 1,000 transactions, and counted 12 µs for each.
