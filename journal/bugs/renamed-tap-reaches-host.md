# renamed-tap-reaches-host

A guest reached a socket of the host while a TAP device was renamed.

- **Status:** partly fixed
- **Remains:** From Linux 6.16, if an administrator renames a TAP device just as a device is added on top of it, frames for the new device can reach the host's sockets until the switch has handled the kernel's notification.
- **Found by:** an independent check of the documented exceptions.
- **Symptom:** Datagrams for a port with the host's address arrived on the host's socket.
- **Cause:** On recent kernels the marking chain follows the device's name.
- **Fix:** The dropping chains also match a set of device indexes: the TAP devices and the macvtap and macvlan devices on them. Marking by
  tc was rejected: classic BPF cannot set a mark, and the test kernel has no `act_skbedit`.
- **Failed attempts:** A marking chain on every device, by an empty `NFTA_DEVICE_PREFIX` (Linux 6.17), that matched the set of indexes. The expected
  failure below then passed. But `nft list ruleset` of nftables 1.0.6 on that host never returned, and had used 9 minutes of CPU time when it was
  ended. Without the chain it returns at once. That is worse than the bug. Marking by eBPF needs `CAP_BPF`, which the switch does not have.
- **Cost:** A set lookup per packet that the host receives.
- **Test:** `TestFramesOfRenamedDeviceDoNotReachHost` (without `CoverDevices`, the socket received the datagram).
  `TestKnownBugNewDeviceOnRenamedTAPReachesHost` is an expected failure. It omits the update of the set, so it does not measure the interval.
