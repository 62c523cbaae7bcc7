# tap-carrier-and-mtu-not-restored

A TAP device stayed without a carrier, or with a lower MTU, after another program changed it.

- **Status:** fixed
- **Found by:** reading, in an independent check of the packet fixes.
- **Symptom:** `ip link set DEVICE carrier off` lasted.
- **Cause:** The switch checked only the name and `IFF_UP`.
- **Fix:** It also restores the carrier and a lowered MTU. A first attempt reverted a raised MTU too, which is harmless and which
  `TestPathMTUAndFragments` needs. The switch does not raise the devices on top, which may be in other namespaces.
- **Cost:** None.
- **Test:** `TestCarrierAndMTUOfDeviceAreRestored` (the carrier stayed off).
