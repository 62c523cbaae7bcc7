# cut-off-earlier-host-refuses-pull

A cut-off host refused the pull of a port's latest host.

- **Status:** fixed
- **Found by:** an independent check of guest traffic.
- **Symptom:** 0 of 5 connections followed a second move.
- **Cause:** A table that bound the port to another host refused every other requester, however old it was.
- **Fix:** A switch that is not synchronized also answers a grant of a later version than its table.
- **Cost:** Such requests are verified, and no longer counted as `unexpected_control`.
- **Test:** `TestEarlierHostWithOutdatedBindingRequiresLaterGrantAndNoController` (no entries arrived).
