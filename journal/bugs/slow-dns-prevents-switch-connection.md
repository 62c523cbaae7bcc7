# slow-dns-prevents-switch-connection

A switch never connected if a DNS lookup took 0.6 s.

- **Status:** fixed
- **Found by:** an independent check of earlier leads
- **Symptom:** The host stayed `disconnected`.
- **Cause:** The 400 ms of a dial included the lookup.
- **Fix:** As for `no-connection-at-long-round-trip`. The continued attempt has 30 s.
- **Cost:** None.
- **Test:** `TestSlowDialCompletes`, whose switch did not synchronize.
