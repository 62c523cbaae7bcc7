# tenant-batch-blocks-all-replicas

One batch of one tenant blocked every replica for over a minute.

- **Status:** fixed
- **Found by:** an independent check of the state machine.
- **Symptom:** Each rejected transaction of 350 bytes took 75 ms, because it suspended and restored 9,990 rules.
- **Cause:** A batch is applied under one lock and charged afterwards, and the estimate ignored rules that name a deleted network.
- **Fix:** `BatchBudget` bounds what a batch implies, from the records and its earlier writes, and refuses the rest with 429
  without marking the tenant as flooding. A tenant could outdate that estimate through another replica, so from feature level 3
  `Apply` evaluates it again. It uses no cache. The same estimate selects the lane of a single transaction. Two more ways to
  repeat such work are closed: an empty conflict index was dropped and rebuilt for each transaction, and an administrator's
  `rule_put` suspends the rules that name a deleted peer, which the budget counts.
- **Cost:** A batch of deletions, peerings or bindings of a large tenant needs several round trips. Each transaction of a batch is
  estimated.
- **Test:** `TestBatchIsBoundedByItsImpliedCost` and `TestApplyBoundsTheBatchOfATenant` got no 429.
  `TestRulesOfADeletedRemoteNetworkAreIndexedOnce` counted 2.4 ms of work.
