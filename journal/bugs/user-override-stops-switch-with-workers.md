# user-override-stops-switch-with-workers

After a change of `User=`, a switch with several workers did not start until a reboot.

- **Status:** fixed
- **Found by:** an independent check of the operator's tools.
- **Symptom:** "address already in use" at each of 35 starts in 20 s, after a restart of both units.
- **Cause:** The new holder inherited the former user's socket from systemd, and `SO_REUSEPORT` requires equal users. The switch checked the owner only of its own stored socket.
- **Fix:** The switch applies that check to the held socket too, and tells the holder to release one that its workers cannot share.
- **Cost:** A start fails if systemd has not yet closed its duplicate. The port is then unbound until the next start, 200 ms later.
- **Test:** `TestHeldSocketOfAnotherUserIsReleasedForSeveralWorkers`.
