# supersede-not-stored-by-joining-replica

A `joining` replica confirmed `supersede` without storing anything.

- **Status:** fixed
- **Found by:** an independent check of the operator's tools.
- **Symptom:** After `accept-copy` the former cluster committed beside the restored one.
- **Cause:** Only a stopping engine wrote the marker.
- **Fix:** The marker of `supersede-lost-on-full-disk` is stored in every role, and `accept-copy` checks it.
- **Cost:** None.
- **Test:** `TestCopyOfSupersededReplicaIsNotAccepted`: `AcceptCopy` succeeded.
