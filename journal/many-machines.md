# Many machines

## Questions

The runs on one 32-core machine left four questions that only more machines can answer.

1. `ceiling` has 10,000 switches, whose threads exceed that machine's `kernel.pid_max`. What are its p99 and
   the replicas' memory and CPU?
2. `wide-network` has a p99 of about 390 ms with all stores on one disk, and 112 ms on tmpfs. What is it when
   few switches share a disk and a scheduler? And `reference`, `burst`, `peering-hub` and `sustained`?
3. Does a power loss of all three replicas under write load lose a saved change? So far, only a build with
   fault injection has lost unsynced writes.
4. What do replicas in three zones 2 ms apart cost, and what does one slow disk add?
