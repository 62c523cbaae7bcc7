# concurrent-calls-return-local-answer

Concurrent calls returned a local answer although a majority was reachable.

- **Status:** fixed
- **Found by:** an independent check of the clients.
- **Symptom:** `ErrLocalAnswer` in about 8% of the calls.
- **Cause:** Each call advanced the shared endpoint from its current value, so they moved each other back to the isolated replica.
- **Fix:** Each call visits the other servers in its own order, and leaves only the endpoint that answered it.
- **Cost:** None.
- **Test:** `TestConcurrentCallsAllReachTheMajority`: 6 of 12 calls failed.
