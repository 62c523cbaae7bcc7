# renamed-tap-reaches-host

A guest reached a socket of the host while a TAP device was renamed.

- **Status:** fixed
- **Found by:** an independent check of the documented exceptions.
- **Symptom:** Datagrams for a port with the host's address arrived on the host's socket.
- **Cause:** On recent kernels the marking chain follows the device's name.
- **Fix:** The dropping chains also match a set of device indexes: the TAP devices and the macvtap and macvlan devices on them. Marking by
  tc was rejected: classic BPF cannot set a mark, and the test kernel has no `act_skbedit`.
- **Cost:** A set lookup per packet that the host receives. A new upper device enters the set when the kernel announces it, so it is
  uncovered if its TAP device is renamed at that moment.
- **Test:** `TestFramesOfRenamedDeviceDoNotReachHost` (without `CoverDevices`, the socket received the datagram).
