# paused-switch-skips-release-check

A release disconnected the ports of a paused or restarting switch without the flag.

- **Status:** fixed
- **Found by:** an independent check of the operator's tools
- **Symptom:** The release succeeded although `restore-status` had just listed the ports.
- **Cause:** The check ignored a host that did not answer at that moment.
- **Fix:** Every replica reads each switch's table in the background during the hold (`tableCollector`) and keeps it. The check
  uses the last answer. A switch that has never answered stays unchecked.
- **Cost:** During a hold, each replica keeps the segments in which the switches differ.
- **Test:** `TestRestoreReportKeepsThePortsOfASwitchThatBecameSilent`, which got no port with the retention disabled.
