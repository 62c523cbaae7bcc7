# full-uplink-blocks-revocation

One guest that exceeded its host's uplink kept the host from applying changes.

- **Status:** fixed
- **Found by:** an independent check of other systems' bug reports.
- **Symptom:** `port disable` of that guest was still pending after 30 s. No counter of the switch showed the loss.
- **Cause:** Send buffers of 1 GiB let tunnel packets fill the qdisc, which the controller stream shares.
- **Fix:** Each worker [bounds its backlog](../uplink-backlog.md) to about 2 ms of the link, and queues the rest by tenant. The drop reasons `uplink_full` and `qdisc` count the losses.
- **Cost:** Eight more sockets per worker, and one system call per socket in use for every 64 KiB to 4 MiB.
- **Test:** `TestGuestThatExceedsTheUplinkDelaysNeitherChangesNorOtherTenants`, `TestBacklogInQdiscIsBounded`, `TestQdiscDropsAreCounted`.
