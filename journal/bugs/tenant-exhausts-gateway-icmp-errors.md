# tenant-exhausts-gateway-icmp-errors

One tenant could stop the path MTU discovery of all others on a gateway.

- **Status:** fixed
- **Found by:** an independent review of outside traffic, before its release.
- **Symptom:** Over 1,000 oversized packets a second for one public IP used up a worker's "fragmentation needed" errors. A tenant can send them to its own address.
- **Cause:** All tenants shared one rate limiter.
- **Fix:** Each tenant has its own count.
- **Cost:** A map with one element for each tenant that got an error in the last 100 ms. An error is smaller than its cause, so the larger total amplifies nothing.
- **Test:** `TestOversizedPacketsOfOneTenantLeaveTheErrorsOfAnother`.
