# history-omits-expired-peering-requests

A tenant's history and watch can skip received peering requests without a 410.

- **Status:** limit
- **Remains:** A tenant's history and watch omit, without a 410, other tenants' peering requests and withdrawals that have expired from the archive.
- **Found by:** an independent check of the manual's caveats.
- **Symptom:** `after=V` answers 200 without the expired entries. The list of peerings still has every pending request.
- **Cause:** Those entries have [an owner of their own](../history-retention.md) in the archive, whose expiry no query checks.
- **Fix:** None.
- **Cost:** None.
- **Test:** `TestHistoryListsEveryPeeringRequestOrFails` shows it.

## Why it has no fix

Any tenant can send another one an unlimited number of requests, so a bounded archive must drop some. A query across the gap can then omit them or
fail. An attempt answered 410, and `TestUnansweredRequestsDoNotDisplaceRecordsOfTheirTarget` failed: a stranger could make the tenant's own
retained entries unreadable with `after`, and keep its watch from resuming. That breaks the independence of tenants. A marker for the gap in the
response would be ignored by every existing client.

A second attempt answered 410 unless the query set a new parameter that skipped the expired notices. It was reverted, because a stranger could end
connected watches: its notices made them lag until the notices expired. An independent check of the fix committed about 16 transactions a second for
100 s, each with 50 pairs of a request and its withdrawal, with 250-byte network names. In 2 of 2 runs, 12 of the target's 24 `fabricctl watch` processes
exited with 410. None did without the requests or without the fix.
