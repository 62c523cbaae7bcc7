# flooding-batches-refuse-revocations

One flooding tenant's batches got the revocations of every flooding tenant refused, for as long as it sent them. No release had this.

- **Status:** fixed
- **Found by:** running the throttle's test of exemptions on the fair queue. Its replacement reset the share before it measured.
- **Symptom:** On one replica, a tenant with ports on 300 hosts sent batches of 300 rule changes. Another tenant had received one 429. Of its 12 rule deletions,
  8 got 429, and the others took 0.9 to 1.9 s. Release 0.3.0 accepted 23 of 23.
- **Cause:** Urgent requests could overdraw the share of flooding tenants' small requests by 1 s. The transactions of one batch close that share for up to 5 s.
- **Fix:** While the share is overdrawn, revocations and the requests of tenants that are not heavy use a share that counts only the urgent requests of this replica.
- **Cost:** Those requests can use the share once on each replica, as in 0.3.0. A heavy flooding tenant's other changes still wait for the common share.
- **Test:** `TestBatchesOfAFloodingTenantDelayNoUrgentRequest`, and the overdrawn cases of `TestUrgentRequestsPassAClosedBucketWithinAShare`.
