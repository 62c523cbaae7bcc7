# foreign-peering-requests-throttle-watcher

Another tenant's peering requests ended a tenant's watches and delayed its reads.

- **Status:** partly fixed
- **Remains:** A tenant's watches are charged for the notices of peering requests that it receives. With dozens of watches on one replica, thousands of such requests a second delay its watches and reads, and can make it count as flooding.
- **Found by:** an independent check of tenant isolation.
- **Symptom:** A tenant that was no peer sent up to 10 transactions a second of 500 `peering_request` and `peering_delete` pairs. Of the target's 48 watches, 16 ended. Its list of one network took 2 s or got 429.
- **Cause:** Each such operation adds a notice to the target's history, and each watch charges its tenant's read account for decoding and sending it.
  The steps of all watches filled that account's queue in the throttle, and a refused step ended its stream.
- **Fix:** An open watch repeats a refused step. Meanwhile it reports progress and checks its token and the quorum. `watchQueues` passes one step per account
  to the throttle at a time, so other reads wait for only that one. In one run of the same load on a busy machine, no watch ended, and the list took 83 to 272 ms without a 429.
- **Cost:** A throttled watch lags instead of ending. While it waits for admission, for up to 4 s, it does not end on a revocation or a loss of quorum; it sends no entry after the revocation.
- **Test:** `TestThrottledWatchContinuesUntilRevocation`: the stream ended. `TestReadWaitsForOneStepOfItsAccountsWatches`: the read waited 998 ms of simulated time. `TestWatcherIsNotChargedForForeignPeeringRequests` shows what remains.

## Options for the rest

None was implemented. Charging the requester would let the target make it flood by opening watches. Not charging would give two cooperating
tenants unbounded reads, and a lane for notices would raise the share that flooding tenants can use. Recording only a transaction's net change alters
the history, and does not bound separate transactions.

A watch still ends if the memory for a step's lines is refused, which releases the memory that it holds.
