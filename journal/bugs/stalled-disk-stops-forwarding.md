# stalled-disk-stops-forwarding

With the default connection file, a frozen state file system stopped forwarding.

- **Status:** fixed
- **Found by:** an independent check of public bug reports and library contracts.
- **Symptom:** No packet passed during `fsfreeze`.
- **Cause:** A worker that writes to a mapped file waits for its file system.
- **Fix:** The default file is in a private directory of `/dev/shm`. The file of an earlier release is moved there. Writing behind from
  memory was rejected, because SIGKILL would lose the latest connections.
- **Cost:** The file stays in memory until the host reboots. A downgrade without `--connection-file` loses the connections. A file that the
  operator puts on a disk still waits for it.
- **Test:** `TestServiceFiles` (the mapped file was in the state directory), `TestDefaultConnectionFileLeavesTheStateDirectory`.
