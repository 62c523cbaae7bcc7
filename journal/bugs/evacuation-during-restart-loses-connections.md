# evacuation-during-restart-loses-connections

When both ends left a host whose switch was restarting, one new host got no entries.

- **Status:** fixed
- **Found by:** an independent check of the packet path.
- **Symptom:** All their connections were lost.
- **Cause:** Departures were known only from this process's tables, so the first pull released the entries.
- **Fix:** At its first table, a switch records a departure for each port of the connection file that has no local peer or names this host
  as a former one.
- **Cost:** One more pass over the connection file at the start.
- **Test:** `TestBothEndsLeaveDuringRestart` (the second host got no entries).
