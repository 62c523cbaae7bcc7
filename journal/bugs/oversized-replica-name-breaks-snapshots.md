# oversized-replica-name-breaks-snapshots

A replica name above 1 MiB was accepted, could not be removed, and broke every snapshot and join.

- **Status:** fixed
- **Found by:** an independent check of consensus.
- **Symptom:** Each snapshot failed with "frame too large".
- **Cause:** Nothing limited the name, which is part of each snapshot's header.
- **Fix:** The API refuses, before the proposal, a new name above 253 bytes, with a slash or control character, or of
  dots only. Addresses have the same limit, because an IPv6 zone was unbounded too.
- **Cost:** Such names can no longer be added.
- **Test:** `TestReplicaWithUnusableNameOrAddressIsRefused`. Without the fix, the replica was added.
