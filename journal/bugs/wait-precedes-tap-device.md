# wait-precedes-tap-device

`fabricctl --wait` returned before the TAP devices of the new ports existed.

- **Status:** fixed
- **Found by:** a trial with real guests.
- **Symptom:** With 30 new ports, 3 to 8 had a device.
- **Cause:** A switch acknowledges a version once it is in force, and creates devices on another goroutine, at 2 to 8 ms each.
- **Fix:** A switch's counters have `pending_device_version`. After the enforcement, `fabricctl` polls that on each host to which it has bound a port.
  Rejected: a later acknowledgment. A stream has one delta in flight, so another tenant's revocation would wait for the devices, and for the kernel's lock on all devices.
  An acknowledgment in two steps would leave that revocation in force, but still report it as pending.
- **Limit:** The API's `wait` and `fabricctl enforcement` mean enforcement only.
- **Cost:** At least one request for each such host.
- **Test:** `TestWaitEndsOnceTheDevicesExist`.
