# join-leaves-files-owned-by-root

`join` as root into the service's emptied directory gave a replica that could not start.

- **Status:** fixed
- **Found by:** an independent check of the operator's tools.
- **Symptom:** "permission denied" for `ca-key.pem`.
- **Cause:** Only `init`, `restore` and `accept-copy` changed the owner.
- **Fix:** `join` does too.
- **Cost:** None.
- **Test:** `TestServiceFiles` (root owned the files).
