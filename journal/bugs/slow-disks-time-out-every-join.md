# slow-disks-time-out-every-join

A replica never rejoined while the other replicas' syncs took 2 s.

- **Status:** fixed
- **Found by:** an independent check of the fix for `pending-join-retires-repaired-replica`.
- **Symptom:** Every call to join ended with "i/o timeout".
- **Cause:** That fix put two commits into one call of at most 15 s, and each retry repeated both.
- **Fix:** `serveJoin` answers at once if the applied membership lists the caller's nonce and address.
- **Cost:** With syncs of 2.5 s, a join took 31 s, and 9.5 s before that fix. `fixed-timeouts-abort-slow-commits` covers slower disks.
- **Test:** `TestRetryOfACommittedJoinNeedsNoCommit`.
