# deleted-ports-keep-goroutines

Each deleted port that had moved kept a goroutine for 15 minutes.

- **Status:** fixed
- **Found by:** an independent check of the documented exceptions.
- **Symptom:** 2,000 deleted ports left 2,000 goroutines.
- **Cause:** Each departure had its own loop of announcements.
- **Fix:** One goroutine serves all departures, and deleted ports are not announced.
- **Cost:** None.
- **Test:** `TestDeletedPortsKeepNoGoroutines` (100 remained).
