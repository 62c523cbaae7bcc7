# requirements-omit-neighbor-limit

The manual's requirements omitted the kernel's limit of 1,024 neighbors.

- **Status:** fixed
- **Found by:** a reading of `neigh_alloc` and `neigh_forced_gc` in Linux's `net/core/neighbour.c`. It was not reproduced.
- **Symptom:** A machine with `gc_thresh3` neighbors in use cannot send to a further one, and logs "neighbor table overflow".
- **Cause:** Only the datapath's page named the setting. Replicas need it too, because one may hold the sessions of all hosts.
- **Fix:** The requirements give values for hosts and replicas. The package does not set them: they apply to the whole machine,
  and a routed underlay with smaller subnets does not need them.
- **Cost:** None.
- **Test:** None. All network namespaces share the table, so filling it would disturb the machine that runs the test.
