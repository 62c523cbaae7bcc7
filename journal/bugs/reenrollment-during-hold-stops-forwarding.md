# reenrollment-during-hold-stops-forwarding

Enrolling an unregistered machine during a restore's hold disconnected its guests.

- **Status:** fixed
- **Found by:** an independent check of the operator's tools
- **Symptom:** The restarted switch forwarded nothing until the release.
- **Cause:** It got a new host id and discarded its table, and a held session gets no delta.
- **Fix:** From level 3, a host that is created during the hold with an unregistered machine's name and address gets that
  machine's id. Versions await it like a host of the backup, because its table is unknown. Below level 3 the result of `Apply`
  cannot change, so the manual says to raise the level first.
- **Cost:** The machine's former certificate is valid again.
- **Test:** `TestMachineThatEnrollsDuringTheHoldKeepsItsIDAndAwaitsTheRestore`, which got a new id.
