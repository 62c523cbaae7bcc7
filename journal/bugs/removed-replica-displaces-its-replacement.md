# removed-replica-displaces-its-replacement

A removed replica with a failed disk never exited, and kept breaking the connections of its replacement.

- **Status:** fixed
- **Found by:** an independent check of the operator's tools.
- **Symptom:** With another replica down, up to 62% of the writes failed.
- **Cause:** Only an engine learned of a removal, and incoming streams were identified by name alone.
- **Fix:** A stream that announces another address than the member's never displaces the member's. A `storage_failed`
  replica asks its peers every second whether it is still a member. A new Raft id no longer inherits its name's checked
  state.
- **Cost:** One call per peer and second from a `storage_failed` replica.
- **Test:** `TestReplacedReplicaDoesNotDisplaceTheMember`, which saw disconnections without the fix, and
  `TestRemovedReplicaWithFailedStorageExits`, which timed out.
