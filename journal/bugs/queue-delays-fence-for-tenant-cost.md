# queue-delays-fence-for-tenant-cost

One tenant's backlog in a portal's queue delayed its fences and its other tenants by 2 s.

- **Status:** fixed
- **Found by:** an independent check of the clients and the API.
- **Symptom:** Beside 300 expensive moves, 61 of 150 commits took over 500 ms.
- **Cause:** The retried backlog filled a batch by itself. A batch of one tenant waited up to 2 s for its lane, and a queue has one batch in flight.
- **Fix:** An administrator's batch waits at most 20 ms. Without any wait it would lose each turn to waiting transactions. The slowest
  commit then took 80 ms.
- **Cost:** Such a batch gets 429 sooner, and competes for its lane for a smaller part of the time.
- **Test:** `TestAdministratorsBatchDoesNotAwaitABusyQueue` waited 2 s.
