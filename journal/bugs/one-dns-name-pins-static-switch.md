# one-dns-name-pins-static-switch

A switch with one DNS name for all replicas never left the first.

- **Status:** fixed
- **Found by:** an independent check of the operator's tools.
- **Symptom:** With `--static-controllers` it stayed on an isolated or paused replica.
- **Cause:** `net.Dialer` takes the first address that accepts a connection.
- **Fix:** Each dial of a name starts at the name's next IP address.
- **Cost:** None.
- **Test:** `TestConsecutiveDialsOfOneNameReachDifferentReplicas`.
