# retired-host-keeps-tap-devices

A retired machine that enrolled again kept its former TAP devices.

- **Status:** fixed
- **Found by:** an independent check of the package under systemd.
- **Symptom:** The device of a deleted port stayed.
- **Cause:** An alias with this cluster and another host id was neither foreign nor the switch's own.
- **Fix:** Such a device is deleted once no guest is on top, unless a process holds it. The switch does not attach to it, because a stopped
  switch may share the namespace.
- **Cost:** None.
- **Test:** `TestDeviceOfFormerHostIDIsDeletedAfterItsGuest` (the device stayed).
