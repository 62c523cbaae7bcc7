# concurrent-applies-activate-requested-peering

Two concurrent applies of an administrator, each with `state: requested`, activated the peering.

- **Status:** fixed
- **Found by:** an independent check of the clients.
- **Symptom:** Both reported a request, and the tenants were peered.
- **Cause:** The plan checked for the opposite request, but no precondition did.
- **Fix:** The transaction has the request twice. The second one fails if the first has activated the peering, at every feature level.
  A precondition on the other tenant's version was rejected, because a busy tenant would fail every keyed apply.
- **Cost:** Such a request counts as two operations.
- **Test:** `TestConcurrentRequestIsNotActivatedByApply` failed without the fix.
