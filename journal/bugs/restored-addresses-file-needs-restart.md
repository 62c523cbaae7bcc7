# restored-addresses-file-needs-restart

A restored `addresses.json` needed a restart.

- **Status:** fixed
- **Found by:** an independent check of earlier leads
- **Symptom:** The switch knew no replica, and `/readyz` reported its credentials as intact.
- **Cause:** A missing file was no damage, so the directory was not read again.
- **Fix:** It is damage unless `--controllers` names the replicas.
- **Cost:** None.
- **Test:** `TestRestoredAddressFileNeedsNoRestart`, which saw `credentials: ok`.
