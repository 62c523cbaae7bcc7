# flooding-batches-exceed-share

A flooding tenant's batches of small transactions get more than the share of flooding tenants.

- **Status:** open
- **Found by:** a review of the fair queue.
- **Symptom:** On one replica, a tenant with ports on 300 hosts had 2,698 rule changes accepted in 16 s, in batches of 300, and 8,882 with release 0.3.0. Each costs 1.5 ms
  while the tenant floods, so that is 25% and 83% of a core. Two flooding tenants have 10% together.
- **Cause:** A batch whose estimates add up to over 2 ms is admitted by the bucket of large requests. Its transactions are charged one by one, to that of small requests.
- **Fix:** Not made. Admitting such a batch by the share of small requests would bound it to one in 5 s. That needs a run of `noisy-tenants`, and a test that a
  tenant's queue still recovers from flooding.
- **Cost:** None yet. The tenant's rate limit bounds its batches.
- **Test:** `TestBatchesOfFloodingTenantsStayWithinTheirShare`.
