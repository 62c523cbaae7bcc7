# removal-leaves-port-reservation-active

`dpkg --purge` left `fabric-switch-ports.service` active.

- **Status:** fixed
- **Found by:** a review of operators' tasks.
- **Symptom:** systemd listed an active unit whose file was gone.
- **Cause:** `prerm` did not stop that unit, which remains active after its process exits.
- **Fix:** `prerm` stops it.
- **Cost:** None.
- **Test:** `TestRemovalOfPackageStopsEveryUnit` compares `prerm` with the packaged units. No test runs `dpkg` under systemd.
