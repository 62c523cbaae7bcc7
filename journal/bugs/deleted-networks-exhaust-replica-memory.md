# deleted-networks-exhaust-replica-memory

While one of its hosts was down, a tenant within its quotas grew the replicated state without bound by recreating networks.

- **Status:** partly fixed
- **Found by:** an independent check of the state machine.
- **Symptom:** After 495,000 deletions, a replica's live heap had grown by 250 MiB, and the host's fence delayed another tenant's change by 1.5 to 6.2 s.
- **Cause:** A deleted network keeps its span and its last version until every host has acknowledged the deletion, and no quota counted it. A fence, a prune and
  the tenant's enforcement query visit all of them under the replica's lock.
- **Fix:** From feature level 3, a tenant token's `network_create` gets 403 `quota_exceeded` while the tenant has over `max_networks` + 16,384 such networks.
  Deletions stay possible. No interval is dropped or merged, so every version awaits the same hosts as before.
- **Remains:** While a host is down, an administrator's token, or any token below feature level 3, can grow the replicas' memory without bound by recreating networks.
- **Cost:** A tenant at the limit creates no network until the host acknowledges or is decommissioned. Acknowledgments are committed every 5 s, so a tenant
  that deletes thousands of networks per second can reach the limit briefly without a fault.
- **Test:** `TestUnacknowledgedNetworkDeletionsAreBounded` got no 403. `TestUnacknowledgedNetworkDeletionsAreBoundedForEveryActorAndLevel` shows what remains.
