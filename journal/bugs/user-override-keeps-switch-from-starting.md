# user-override-keeps-switch-from-starting

After a drop-in changed the switch's `User=`, the holder of the tunnel port kept the switch from starting.

- **Status:** fixed
- **Found by:** an independent check of the operator's tools.
- **Symptom:** "address already in use" at each of 60 starts in 30 s, also after a reboot.
- **Cause:** The holder kept the port under the former user, and only that user can connect to it.
- **Fix:** The holder releases the port and exits once it has no access to `/run/fabric-switch`, which systemd gives to the switch's user at each start.
  The state directory's owner would be ambiguous, because root also owns it after an enrollment. A switch with several workers also releases a
  stored socket of another user, because `SO_REUSEPORT` requires equal users.
- **Cost:** One failed start after the change. The port is unprotected while the switch is stopped, until both units run as the same user.
- **Test:** `TestHolderReleasesThePortForASwitchOfAnotherUser`, `TestStoredSocketOfAnotherUserServesOnlyOneWorker`.
