# refused-join-replaces-replica

`join` said that its request had no effect, and the change committed later.

- **Status:** fixed
- **Found by:** an independent check of earlier leads.
- **Symptom:** A healthy voter's address was replaced.
- **Cause:** `AddReplica` has no key, so it did not count as a write, and the first attempt's unknown outcome was dropped.
- **Fix:** Membership changes are marked as writes.
- **Cost:** None.
- **Test:** `TestAddReplicaKeepsUnknownOutcome`: the outcome was known.
