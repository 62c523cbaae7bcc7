# renamed-working-directory-still-acknowledges

A replica with a relative `--data-directory` confirmed writes after that directory was renamed or replaced.

- **Status:** fixed
- **Found by:** an independent check of the fix for `deleted-log-still-acknowledges`.
- **Symptom:** With `--data-directory .`, versions were returned for writes that the directory at the original path lacked.
- **Cause:** The checks after each sync resolved the path from the working directory, which follows a rename.
- **Fix:** `controller.Run` makes the path absolute.
- **Not reproduced:** With an absolute path, the next write got 503 after a rename or replacement of the data directory, `raft/` or
  `raft/state/`, after an old copy was written over the files, and with the directory bind-mounted onto itself, as by systemd.
  A replacement by hard links (`cp -al`) is not noticed, but those files receive every write.
- **Cost:** The replica needs search permission on all parents of its data directory.
- **Test:** `TestReplicaInRenamedWorkingDirectoryConfirmsNoWrite` failed without the fix.
