# idle-watches-refuse-revocations

About 4,100 idle watches got the requests of every tenant with a watch refused.

- **Status:** fixed
- **Found by:** an independent check of the API.
- **Symptom:** `rule delete` failed with 429 after its whole timeout.
- **Cause:** Watches filled the tenants' memory pool, including its reserve, and each counted as its tenant's first request.
- **Fix:** An owner's first watch is outside the pool. Further ones leave 32 MiB of it free.
- **Cost:** A replica can hold 32 KiB more for each tenant that watches. It refuses further watches after about 3,000 of them.
- **Test:** `TestIdleWatchesLeaveMemoryForOtherRequests` failed without the fix.
  An independent check found that it still did after 056e59b, but accepted a tenant that stays throttled. It now waits for status 200.
