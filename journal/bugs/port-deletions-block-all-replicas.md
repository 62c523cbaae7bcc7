# port-deletions-block-all-replicas

A tenant's deletion of 20,000 ports with 256 groups each blocked every replica for 8 to 14 s.

- **Status:** fixed
- **Found by:** an independent check of the state machine.
- **Symptom:** The deletions were the second transaction of a batch. As the first, they delayed other tenants by under 50 ms.
- **Cause:** Only a tenant's first transaction in a batch is prepared on a fork, but the budget admitted the first one with a cost at any index. In a
  profile of 19,000 such deletions, `Apply` took 5.2 s, with 98% of its CPU time in the index of groups.
- **Fix:** Groups have no index. A page of `/groups` reads the tenant's ports and rules on a fork, and keeps the lowest names. An earlier fix remains:
  a transaction that alone exceeds the batch's limit of records gets 429 unless it is the first of its tenant. It was not enough, because the tenant's
  concurrent changes or a slow replica outdate the preparation, and one such run took 22.5 s.
- **Cost:** A page of groups takes time in proportion to its tenant, about 1 µs for each port or rule, and is admitted as such a read.
- **Test:** `TestDeletionOfAPortDoesNoWorkForItsGroups`, `TestTransactionBeyondTheBudgetMustBeTheFirstOfItsTenant`.
