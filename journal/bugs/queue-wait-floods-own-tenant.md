# queue-wait-floods-own-tenant

One stopped host stalled all commits of a tenant's queue.

- **Status:** fixed
- **Found by:** an independent check of the clients.
- **Symptom:** Thousands of enforcement requests got the tenant's batches refused with 429.
- **Cause:** Each batch had its own request for as long as its wait lasted.
- **Fix:** One scheduler for each queue. Waits end at common times and continue as one request; beyond 32 requests, new batches share one every 20 ms. At most 3,000 versions are in waiting requests, because a replica reserves memory for each. Recent versions get those, and the others are polled in turn without a wait.
- **Cost:** Up to 20 ms more latency beyond 32 requests. With over 1,000 pending versions, one that is older than 2 s is noticed about 100 ms late for each 1,000. A wait ends up to 50 ms after its deadline, or at the next poll.
- **Test:** `TestStoppedHostNeitherFloodsTheReplicaNorDelaysOtherResults`: 6,108 concurrent requests.
