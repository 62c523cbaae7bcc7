# systemd-chown-invalidates-restore

systemd's `chown` invalidated a successful `restore` or `accept-copy`.

- **Status:** fixed
- **Found by:** an independent check of the package under systemd.
- **Symptom:** The replica stayed `joining` with "data directory is a copy".
- **Cause:** The service's directory was recognized by its spelling, and a file's group was ignored.
- **Fix:** The directory is compared by identity, and both the user and the group must match.
- **Cost:** None.
- **Test:** `TestServiceFiles` (files kept root's user or group).
