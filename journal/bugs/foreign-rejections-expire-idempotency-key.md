# foreign-rejections-expire-idempotency-key

Rejected requests of other tenants cut the retention of a tenant's idempotency keys to 2 minutes.

- **Status:** fixed at feature level 3
- **Found by:** an independent check of earlier leads.
- **Symptom:** with about 212,000 keys in the cluster, a retry after 161 s committed again and restored a revoked rule.
- **Cause:** `isOldestExpired` compared weights with the target of 1,000,000, and a stored rejection weighs 3 or more.
- **Fix:** from level 3 it compares key counts. Rejections have a limit of their own, which refuses new ones and expires none early
  (stored-rejections-exhaust-replica-memory.md). Shortening by the owner's own rejections was considered and dropped: the queue is in
  order of arrival, so a tenant with 1,200 rejections would lose its accepted keys too. The test covers that case.
- **Cost:** none measured. Level 2 must keep its results, so there the rate limit's charge for long rejections only slows the flood.
- **Test:** `TestRejectionsOfOtherTenantsDoNotShortenRetention` got a second version without the fix. `TestOnlyTheKeyCountShortensRetention`
  covers the remaining limit.
