# history-omits-expired-peering-requests

A tenant's history and watch skipped received peering requests without a 410.

- **Status:** fixed
- **Found by:** an independent check of the manual's caveats.
- **Symptom:** `after=V` answered 200 without the expired entries.
- **Cause:** Those entries have [an owner of their own](../history-retention.md) in the archive, whose expiry no query checked.
- **Fix:** A query across an expired notice answers 410. That alone would let a stranger make the tenant's own retained entries unreadable with `after`, so `skip_expired_requests=true` lists them, and the error names that parameter.
- **Cost:** If a stranger's requests overflow the archive while a client is behind the history's window, that client gets 410 until it sets the parameter.
- **Test:** `TestHistoryListsEveryPeeringRequestOrFails`: no error. `TestUnansweredRequestsDoNotDisplaceRecordsOfTheirTarget` now skips the expired notices explicitly, and also reads without `after` and with `before`. `TestListHistorySkipsExpiredRequestsOnlyIfAllowed` covers the client.
