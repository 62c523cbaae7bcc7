# migration-misses-received-bytes

A guest that runs on the destination of a migration can receive bytes from the outside that no switch counts.

- **Status:** open
- **Found by:** an independent check of the [comparison with a capture](../usage.md#on-the-switch), with stalled workers.
- **Symptom:** `outside_received_bytes` is too low. With stalls of 40 ms it lacked up to 54,972 bytes. With the source's switch paused it lacked 9.6 MB of a transfer of 16 MiB.
- **Cause:** A gateway sends each packet to both hosts, and marks the destination's as a copy, which never counts. The guest does not wait for the source.
  The source loses its packet if it has stopped, if its socket buffer is full, or if it applies the completion first.
- **Fix:** None yet. The host that has the guest could count instead, but both have it for a moment, and no byte may count twice.
- **Cost:** It only lowers a bill, for the time between the guest's move and the completion.
- **Test:** `TestKnownBugOnlyTheSourceOfAMigrationCountsReceivedBytes`, an expected failure.
