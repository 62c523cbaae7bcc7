# busy-monitoring-port-stops-forwarding

An occupied monitoring port kept the switch from forwarding.

- **Status:** fixed
- **Found by:** an independent check of the package under systemd.
- **Symptom:** The switch exited in a loop while a local user listened on port 7447.
- **Cause:** Every error of that listener ended the process.
- **Fix:** If the address is taken or absent, the switch logs that and retries every second.
- **Cost:** None.
- **Test:** `TestOccupiedMonitoringPortDoesNotStopTheSwitch` (the switch exited).
