# idle-uploads-refuse-all-tenants

Nine tenants with 35 idle uploads got all other tenants refused.

- **Status:** partly fixed
- **Remains:** About 60 tenants that each keep as many idle uploads open as a replica admits leave every other tenant one small request at a time there; a second one, or a body or response above 16 KiB, gets 429.
- **Found by:** an independent check of the state machine.
- **Symptom:** An idle tenant's revocations and reads got 429.
- **Cause:** A body reserved its declared size, and each further owner could take 40% of the free memory until none was left.
- **Fix:** A body reserves at most twice what has arrived. The last 16 MiB are only for owners that hold little, and an owner's
  first request is always admitted. A separate pool for the 32 KiB of each request would not do: 16 tenants with small idle
  requests fill it in the same way.
- **Cost:** A large body is copied as it grows. A full pool is exceeded by 32 KiB for each tenant with one request.
- **Test:** `TestIdleUploadsReserveOnlyWhatHasArrived` and `TestTenantsCannotUseUpTheMemoryOfAnIdleTenant` were refused.
  `TestManySmallOwnersLeaveMemoryForASecondRequest` shows what remains. No fixed share removes it: 64 KiB for each of 4,000 tenants
  exceeds the pool. Canceling the idle uploads of the largest owner would, and has not been tried.
