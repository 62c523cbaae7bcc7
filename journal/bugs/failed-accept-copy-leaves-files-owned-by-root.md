# failed-accept-copy-leaves-files-owned-by-root

A refused `accept-copy` kept the packaged replica from starting.

- **Status:** fixed
- **Found by:** an independent check of the operator's tools.
- **Symptom:** After root ran it on a replica without `raft/`, the unit exited with "permission denied".
- **Cause:** Locking created `raft/` and its lock file as root, and the owner was changed only after a success. systemd checks only the top directory.
- **Fix:** A failed `accept-copy` also gives the files to the unit's user, without accepting the copy. It changes nothing while a replica holds the lock.
- **Cost:** None.
- **Test:** `TestServiceFiles`.
