# ready-before-first-table

Without a stored table, the unit was ready before its first table.

- **Status:** fixed
- **Found by:** an independent check of the package under systemd.
- **Symptom:** libvirt started 1 s before the devices existed, and its VMs stayed off.
- **Cause:** The wait for the first table was only `--stored-table-timeout`.
- **Fix:** A switch without a stored table waits 30 s more.
- **Cost:** `systemctl start` takes 31 s on such a host if it gets no table.
- **Test:** `TestSwitchWithoutStoredTableWaitsForSlowReplica` (the device did not exist).
