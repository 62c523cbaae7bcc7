# deleted-networks-exhaust-replica-memory

While one of its hosts was down, a tenant within its quotas grew the replicated state without bound by recreating networks.

- **Status:** fixed
- **Found by:** an independent check of the state machine.
- **Symptom:** After 495,000 deletions, a replica's live heap had grown by 250 MiB, and the host's fence delayed another tenant's change by 1.5 to 6.2 s.
- **Cause:** A deleted network keeps its span and its last version until every host has acknowledged the deletion, and no quota counted it. A fence, a prune and
  the tenant's enforcement query visit all of them under the replica's lock.
- **Fix:** `network_create` gets 403 `quota_exceeded` while its tenant has over `max_networks` + 16,384 such networks. Level 3 checks that for tenant tokens, and
  level 4 for all. Level 4 also ends the 16,384 while the cluster has over 65,536, and refuses `tenant_create` while deleted tenants have over 65,536.
  Deletions stay possible. No interval is dropped or merged, so every version awaits the same hosts as before.
- **Cost:** At a limit, nothing of that kind is created until the host acknowledges or is decommissioned. Acknowledgments are committed every 5 s, so a tenant
  that deletes thousands of networks per second can reach its limit briefly without a fault.
- **Test:** The three tests in `intent/deleted_networks_test.go`.

## Rejected

Merging a host's closed intervals into one that awaits everything, as after a restore, needs no refusal. But a down host with a port in a hub joins the span
of every spoke. Once merged, every later version of every tenant would be pending on that host. A pseudo-network that only deleted networks await avoids
that, but changes what "enforced" means in the state, the history and the pending index at once. Neither was built.
