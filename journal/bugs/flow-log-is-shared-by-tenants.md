# flow-log-is-shared-by-tenants

One tenant's logged flows can erase another tenant's flow records before they are shipped, or keep them from being written.

- **Status:** open
- **Found by:** an independent check of promise 6 against the flow log.
- **Symptom:** There are two. A tenant needs only a rule with `log`, and ports on the same host.
  1. The second rotation after a record deletes it, and nothing counts that. With the real file size, 16 ports that each began 4,096 flows of one packet a minute erased
     another port's record with their third minute's flows. A second packet in each flow doubles the records. A collector that has read or opened the file by then loses nothing.
  2. If 45 ports use up their shares one after the other within a minute, they fill the table of 131,072 flows. The new flows of all other ports are then counted as lost,
     until flows expire. 44 ports do not fill it, nor do 100 that flood at the same time.
- **Cause:** All tenants share one file with one predecessor. The shares of the table belong to ports, not to tenants, and a port keeps its flows when its share shrinks.
- **Fix:** None yet. The first needs files for each tenant, with a common budget that takes from the largest. The second needs shares by tenant, and an early expiry of the flows of the
  tenant that has the most, as connection tracking has.
- **Cost:** A collector would follow a directory, and the switch would hold a descriptor for each logging tenant.
- **Test:** `TestKnownBugRotationErasesRecordsOfAnotherTenant` and `TestKnownBugFloodingPortsExcludeFlowsOfAnotherTenant`, expected failures.
