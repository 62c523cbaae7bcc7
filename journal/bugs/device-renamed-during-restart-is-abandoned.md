# device-renamed-during-restart-is-abandoned

A TAP device that was renamed while its switch was stopped was abandoned.

- **Status:** fixed
- **Found by:** an independent check of the clients.
- **Symptom:** The switch created a second device, and the guest had no network.
- **Cause:** Only the name identified a device's port.
- **Fix:** Each device has an alternative name, from which a starting switch restores its name. The alias keeps its format, because earlier
  releases compare it.
- **Cost:** None.
- **Test:** `TestDeviceRenamedWhileSwitchIsStoppedIsRestored` (the device kept the other name).
