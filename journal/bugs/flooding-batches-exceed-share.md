# flooding-batches-exceed-share

A flooding tenant's batches of small transactions get more than the share of flooding tenants.

- **Status:** fixed
- **Found by:** a review of the fair queue.
- **Symptom:** On one replica, a tenant with ports on 300 hosts had 2,698 rule changes accepted in 16 s, in batches of 300, and 8,882 with release 0.3.0. Each costs 1.5 ms
  while the tenant floods, so that is 25% and 83% of a core. Two flooding tenants have 10% together.
- **Cause:** A batch whose estimates add up to over 2 ms is admitted by the bucket of large requests. Its transactions are charged one by one, to that of small requests.
- **Fix:** A second meter counts the same share without its limit of 5 s, and a flooding tenant's batch is refused while that is overdrawn by 320 ms.
  Admitting batches by the share itself was rejected: its limit forgives most of a batch's debt, so twenty tenants would keep 10% instead of 2.5%. Raising the limit
  would lock out single changes. A first version exempted the urgent batches of accounts that were not heavy. Eight tenants then took 52% in the simulation, because an account is heavy for only 2 s after a batch.
- **Cost:** One tenant's batches can keep out those of other flooding tenants for up to 2 minutes. Their single changes and small batches of revocations still pass.
- **Test:** `TestBatchesOfFloodingTenantsStayWithinTheirShare` has 1, 8 and 20 tenants, and batches of both sizes. `TestQueueOfOrdinaryChangesRecoversFromFlooding` checks the recovery.
