# idle-uploads-refuse-all-tenants

Nine tenants with 35 idle uploads got all other tenants refused.

- **Status:** fixed
- **Found by:** an independent check of the state machine.
- **Symptom:** An idle tenant's revocations and reads got 429.
- **Cause:** A body reserved its declared size, and each further owner could take 40% of the free memory until none was left.
- **Fix:** A body reserves at most twice what has arrived. The last 16 MiB are only for owners that hold little, and an owner's
  first request is always admitted. A separate pool for the 32 KiB of each request would not do: 16 tenants with small idle
  requests fill it in the same way.
  That still let about 60 tenants leave every other one a single small request, and no fixed share helps: 64 KiB for each of 4,000
  tenants exceeds the pool. So a pool now cancels requests that are blocked in a read or write before it refuses a reservation: first
  stalled ones, then slow ones of owners that hold over twice as much as the requester. Nothing is canceled while reservations succeed.
- **Cost:** A large body is copied as it grows. A full pool is exceeded by 32 KiB for each tenant with one request. Each read and write
  takes the pool's lock twice. A canceled request's memory is reused before its handler has ended. That takes 1 s if an HTTP/2 client does not read from its
  socket, which is then closed. A canceled response to a write leaves its outcome unknown. Waits for switches are not canceled.
- **Test:** `TestIdleUploadsReserveOnlyWhatHasArrived` and `TestTenantsCannotUseUpTheMemoryOfAnIdleTenant` were refused.
  `TestManySmallOwnersLeaveMemoryForASecondRequest` was an expected failure. `TestLargerOwnerCancelsOnlyStalledRequests` and
  `TestCanceledRequestEndsAlthoughItsClientIsIdle` were added with the cancellation.
  By an independent check's reading, the former expected failure keeps its assertions, but first waits 100 ms: younger requests are not canceled.
