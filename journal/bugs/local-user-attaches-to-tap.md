# local-user-attaches-to-tap

Any local user could attach to a port's TAP device while the switch was stopped.

- **Status:** fixed
- **Found by:** an independent check of the package under systemd.
- **Symptom:** On Linux 6.1 the user read the guest's frames, forged others, and kept the switch from the device.
- **Cause:** The persistent device had no owner.
- **Fix:** The switch makes its own user the owner of every device that it opens or inherits.
- **Cost:** None. A device of an earlier release has no owner until the new switch has opened it.
- **Test:** `TestDeviceHasAnOwner` (the device had none).
