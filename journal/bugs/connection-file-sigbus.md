# connection-file-sigbus

A fault of the connection file killed the switch with SIGBUS.

- **Status:** fixed
- **Found by:** an independent check of the documented exceptions.
- **Symptom:** The switch died after a truncation, on a failed XFS and on a full btrfs.
- **Cause:** The entries are a shared mapping of the file.
- **Fix:** Every access to the mapping recovers from a fault. The table is then rebuilt in memory from what can be read, and the retry
  writes a new file. The size is also checked every second, because a small truncation raises no signal.
- **Cost:** A deferred call per tracked packet (not measured). Entries that cannot be read are lost, and the others learn their windows
  again.
- **Test:** `TestTableSurvivesTruncationOfItsFile` (the process died).
