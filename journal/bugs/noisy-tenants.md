# noisy-tenants

Twenty tenants that start expensive requests at once delay another tenant's change by more than the profile's 250 ms.

- **Status:** partly fixed
- **Remains:** Both full runs of `noisy-tenants` failed, one its bound of 250 ms (352) and one its 256 MiB of growth (305). A large transaction that activates or deletes a peering with another tenant still holds the applier.
- **Found by:** the lab's profile `noisy-tenants` on 32 cores.
- **Symptom:** the slowest change took 219 to 387 ms in four runs of 2 to 40 s. a8ef4fa took 324 and 476 ms in runs of 5 s, so this was
  no regression. Wherever the time was examined, the slowest change was in the first second, which also decides the p99 of a short run.
- **Cause:** a build that logged each hold of the state's lock showed two kinds of stall, often in a row. One `peering_request` to another
  tenant kept a transaction of 19,000 ports from being prepared (31 to 161 ms). Ninety peerings with a network on most hosts change
  spans on the applier (up to 175 ms). A lane's burst admitted the next large write at once, so one change could wait for several.
- **Fix:** a fork now executes a peering request to another tenant, and its withdrawal. The preparation is outdated if the target or a reverse
  request changes. After a tenant's write of over 20 ms, tenants' large writes pause. Short runs selected these:

  | Build | Seconds | Slowest change in ms | Growth of a replica in MiB |
  | --- | --- | --- | --- |
  | Prepared requests only | 3 | 385, 437 | 188, 194 |
  | Also no burst while three tenants flood (rejected: it takes from other tenants' shares) | 3 | 193, 344 | 194, 264 |
  | The same with 16 processors | 3 | 237, 276 | 187, 137 |
  | Prepared requests and the pause (chosen), seeds 901 and 903 to 905 | 10 | 225, 192, 203, 202 | 197, 203, 200, 203 |
  | The same, seed 902 | 120 | 189 | **305** |
  | The same, seed 311 | 120 | **352** | 218 |
  | a8ef4fa on the same VM, seed 311 | 120 | **387** | 195 |

  The cause of that growth is unknown, and the fix has not been ruled out. Short runs without the fix reached 292 MiB, and 272 MiB at a8ef4fa.
- **Cost:** a large write with a tenant's token can wait 250 ms longer for each expensive write before it.
- **Test:** without the fix, `TestPeeringRequestKeepsLargeTransactionOffTheApplier` measured 134% of the preparation's work on the applier, and
  `TestLargeWritesDoNotFollowAStallAtOnce` saw no pause. `TestPreparedPeeringRequestsEqualSerialOnes` compares both kinds of execution.
  `TestPeeringAcceptanceKeepsLargeTransactionOffTheApplier` is expected to fail. The memory bound has no deterministic test.
