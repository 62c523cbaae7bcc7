# missing-path-invalidates-restore

Without `$PATH`, or for a masked unit with a drop-in, the data directory did not get the unit's owner.

- **Status:** fixed
- **Found by:** an independent check of the operator's tools.
- **Symptom:** `init`, `restore` and `accept-copy` succeeded, and the only replica stayed `joining`.
- **Cause:** A regression of the fix for `user-override-invalidates-restore`. `systemctl` and `getent` were found only through `$PATH`, and their errors
  were dropped. The properties of a masked unit were ignored.
- **Fix:** The programs are also found in `/usr/bin` and `/bin`. A masked unit's drop-ins count. It is an error if the unit's user or group cannot be resolved.
- **Cost:** None.
- **Test:** `TestDataDirectoryGetsTheOwnerOfADropIn`.
