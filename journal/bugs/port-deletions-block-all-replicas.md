# port-deletions-block-all-replicas

A tenant's deletion of 20,000 ports with 256 groups each blocked every replica for 8 to 14 s.

- **Status:** partly fixed
- **Found by:** an independent check of the state machine.
- **Symptom:** The deletions were the second transaction of a batch. As the first, they delayed other tenants by under 50 ms.
- **Cause:** Only a tenant's first transaction in a batch is prepared on a fork, but the budget admitted the first one with a cost at any index. In a
  profile of 19,000 such deletions, `Apply` took 5.2 s, with 98% of its CPU time in the index of groups.
- **Fix:** A transaction that alone exceeds the batch's limit of records, counting the groups and addresses in its operations, gets 429 unless it is the first of
  its tenant. The client sends it again as the first. From feature level 3, `Apply` checks that again for a tenant token.
- **Remains:** A transaction that changes millions of group memberships still blocks the replicas for seconds if it has no valid preparation, as when its tenant makes concurrent changes or a replica is slow.
- **Cost:** One more round trip for such a transaction.
- **Test:** `TestTransactionBeyondTheBudgetMustBeTheFirstOfItsTenant` got no 429. `TestOutdatedPreparationKeepsGroupIndexingOffTheApplier` shows what remains.

## What remains

A transaction also has no preparation at feature level 1, if it names several tenants, or if it has an `expected_version` of a record that it wrote. The last
reaches the index only if it names its own version, because a rejected transaction does not update the index. `tenant_delete` drops the index with its networks.

No fix for these was implemented. The proposer cannot refuse them all, because a preparation can be outdated after the proposal. Without the index,
each page of `/groups` would scan all memberships, since a port's groups are unsorted. A complete fix updates the index outside the applier.

With the deletions first in the batch, on 8 cores at a load average of about 30, another tenant's change took 0.2 s in one run and 22.5 s in another. The second was
not profiled. It may be a replica whose preparation came too late or expired: `preparedCommandLifetime` is 1 s, and the proposer waits at most half of that for its peers.
