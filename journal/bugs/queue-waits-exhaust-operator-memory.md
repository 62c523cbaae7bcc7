# queue-waits-exhaust-operator-memory

A portal's waits got other administrators' requests refused.

- **Status:** fixed
- **Found by:** an independent check of earlier leads.
- **Symptom:** With 62,000 versions pending on a stopped host, fences got 429.
- **Cause:** Each awaited version held 8 KiB of a pool with one owner and no reserve.
- **Fix:** A wait releases what its requirements do not need once they are known. Waits, bodies and responses cannot use the last
  64 MiB of the pool, so the portal's own fence is admitted too.
- **Cost:** None.
- **Test:** `TestWaitsHoldOnlyTheMemoryOfTheirRequirements` got 429. `TestLargeReservationsLeaveTheReserve` covers the new pool.
