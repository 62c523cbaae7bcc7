# backup-save-replaces-link-or-fifo

`backup save` replaced a symbolic link or a FIFO with a regular file.

- **Status:** fixed
- **Found by:** an independent check of the clients.
- **Symptom:** Exit code 0, while the link's target kept an old backup, or the FIFO's reader got nothing.
- **Cause:** The verified file was renamed to the given path, whatever was there.
- **Fix:** The command replaces the final target of a link. Into anything but a regular file, it copies the verified backup.
- **Cost:** That copy needs space in `$TMPDIR`.
- **Test:** `TestBackupIsSavedToTargetOfSymbolicLink` and `TestBackupIsWrittenIntoFIFO`: the path had become a regular file.
