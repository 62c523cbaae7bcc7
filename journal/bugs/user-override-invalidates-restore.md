# user-override-invalidates-restore

With a drop-in that sets `User=` or `Group=`, a replica took its own data directory for a copy.

- **Status:** fixed
- **Found by:** an independent check of the operator's tools.
- **Symptom:** After root ran `init`, `restore` or `accept-copy`, the only replica stayed `joining`. Repeating `accept-copy` did not help.
- **Cause:** The commands gave the directory to `fabric-controller`. systemd then changed the owner, and with it the ctime of `raft/identity`.
- **Fix:** They ask `systemctl show` for the unit's user and group, and resolve them with `getent`. Without a running systemd they use the package's user.
- **Cost:** None. A drop-in counts only after `systemctl daemon-reload`.
- **Test:** `TestDataDirectoryGetsTheOwnerOfADropIn`.
