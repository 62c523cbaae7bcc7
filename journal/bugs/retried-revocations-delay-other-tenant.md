# retried-revocations-delay-other-tenant

One flooding tenant's frequent revocations delayed the rare requests of every other flooding tenant.

- **Status:** fixed
- **Found by:** a review of the fair queue's tests, whose bound for one tenant's retried revocations had risen from 40 to 185. No release had it.
- **Symptom:** In a simulation, one tenant attempted a revocation that costs 10 ms every 7 ms, and another sent two cheap ones a second. Those waited up to 97 ms.
  If they could not wait, as in a batch of several tenants, 38 of 40 were refused. The throttle of 0.3.0 admitted all 40 at once.
- **Cause:** Revocations were urgent at any rate, so one tenant used up both the overdraft of urgent requests and the reserved share.
- **Fix:** Above four attempts a second, a revocation uses `bucketFrequent`. That share counts all urgent requests, and the reserved share counts none of these.
- **Cost:** Frequent revocations get no overdraft: 206 instead of 211 were admitted in those 20 s.
- **Test:** `TestFrequentRevocationsDelayNoUrgentRequestOfAnotherTenant`.
