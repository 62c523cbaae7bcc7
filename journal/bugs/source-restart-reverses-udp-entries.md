# source-restart-reverses-udp-entries

After a restart, the source of a migration let the target's reversed entries replace its own.

- **Status:** fixed
- **Found by:** an independent check of earlier leads.
- **Symptom:** With a migration back to the port's previous host, revoked UDP exchanges kept delivering.
- **Cause:** The first table starts both the mirroring and a pull from the previous host. On the same session, the pull made the peer the
  earlier host, so each host deferred to the other.
- **Fix:** A pull does not change which host of a mirroring session is earlier.
- **Cost:** None.
- **Test:** `TestRestartedSourceStaysTheEarlierHost` (the source counted the target as earlier).
