# stored-rejections-exhaust-replica-memory

Tenants within their rate limits added hundreds of MiB of stored rejections to the replicated state.

- **Status:** fixed at feature level 3
- **Found by:** an independent check of the state machine.
- **Symptom:** 80,000 keyed requests for an absent rule made a state of 201 MiB.
- **Cause:** a message quotes 256 characters of 10 bytes each, only each owner had a limit, and the latest 200,000 keys never expired.
- **Fix:** from level 3 a stored message has at most 640 bytes. While all rejections exceed 80 MiB, an owner with more than an equal share of
  them gets an unstored 429 in place of each further rejection. Its valid transactions still commit. Such an owner's keys expire
  after 15 minutes even among the latest 200,000, or an idle cluster would refuse it without end. Storing only the error's code
  was considered and dropped, because a retry must return the first rejection.
  At every level, each 256 bytes of a keyed rejection count as a transaction toward the tenant's rate limit. Below level 3 that only slows the growth.
- **Cost:** the middle of a long message is omitted, and long rejections use up the rate limit sooner.
- **Test:** `TestStoredRejectionsAreBounded` got a message of 2,582 bytes without the fix, and `TestLongStoredRejectionCountsTowardRateLimit` no 429.
