# overlapping-reboots-fire-host-alert

`FabricHostDisconnected` fired although no host was disconnected for 30 s.

- **Status:** fixed
- **Found by:** an independent check of the operator's tools, by reading the rule.
- **Symptom:** In `promtool`, a count of disconnected hosts that stayed above 0, as during rolling reboots, raised the critical alert.
- **Cause:** The rule's 30 s applied to the count, and not to one host.
- **Fix:** Each replica exports the longest time for which its scrapes have counted the same host. The rule takes the maximum, so a
  replica's restart does not end the alert.
- **Cost:** The new rule needs at least one upgraded replica.
- **Test:** The case "hosts reboot at overlapping times" of `TestEveryAlertFiresAndIsDocumented` failed without the fix.
  `TestOverlappingDisconnectionsAreTimedSeparately` covers the timer.
