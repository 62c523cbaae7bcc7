# foreign-peering-requests-throttle-watcher

Another tenant's peering requests ended a tenant's watches and delayed its reads.

- **Status:** fixed
- **Found by:** an independent check of tenant isolation.
- **Symptom:** A tenant that was no peer sent up to 10 transactions a second of 500 `peering_request` and `peering_delete` pairs. Of the target's 48 watches, 16 ended. Its list of one network took 2 s or got 429.
- **Cause:** Each such operation adds a notice to the target's history, and each watch charges its tenant's read account for decoding and sending it.
  The steps of all watches filled that account's queue in the throttle, and a refused step ended its stream.
- **Fix:** An open watch repeats a refused step. Meanwhile it reports progress and checks its token and the quorum. `watchQueues` passes one step per account
  to the throttle at a time, so other reads wait for only that one. In one run of the same load on a busy machine, no watch ended, and the list took 83 to 272 ms without a 429.
  The part of a step's cost that notices cause is charged to an account of its own. That account never makes the tenant flood or delays its other reads. While it is heavy it uses
  the lanes of flooding tenants, so the total share is unchanged.
- **Second fix:** A tenant's tokens get 1,000 requests to other tenants, and then 5 a second, on each replica. That is 30 notices a second with three replicas, where it was 10,000. The limit ignores the target, so it discloses nothing. Hundreds of tenants together can still reach the former rate.
- **Cost:** A throttled watch lags instead of ending. While it waits for admission, for up to 4 s, it does not end on a revocation or a loss of quorum; it sends no entry after the revocation.
- **Test:** `TestPeeringRequestsToOtherTenantsAreLimitedWhateverTheirTarget` covers the second fix. `TestThrottledWatchContinuesUntilRevocation`: the stream ended. `TestReadWaitsForOneStepOfItsAccountsWatches`: the read waited 998 ms of simulated time. `TestWatcherIsNotChargedForForeignPeeringRequests`: the tenant was charged.

## Why the watch itself has no fix

A watch sends every entry in order, so W watches and N notices a second need W × N lines a second before the tenant's next entry. Beyond the
replica's capacity, the watches must lag, omit notices, or slow the requester. An omission breaks the promise of a complete history. Slowing the
requester by its target's watches would tell it that the target exists, and let the target delay another tenant's writes.

A watch still ends if the memory for a step's lines is refused, which releases the memory that it holds.
