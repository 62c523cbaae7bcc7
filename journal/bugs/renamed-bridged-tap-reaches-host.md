# renamed-bridged-tap-reaches-host

While a TAP device in a bridge was renamed, its frames reached the host's sockets.

- **Status:** fixed
- **Found by:** an independent check of the packet path.
- **Symptom:** 62 datagrams arrived during 30 renames.
- **Cause:** The filter by device index covered the devices on top of a TAP device, but not its master.
- **Fix:** A chain of the bridge family marks, by device index, what a bridge receives from a covered device.
  Another master without an address, such as a bond, is covered by its index. Only its selection is tested: the test kernel has no bonding.
- **Failed attempts:** Dropping by the index of a bridge without an address left a bridge with one open, and dropped the frames of
  the bridge's other ports.
- **Cost:** A set lookup for each frame that any bridge of the host receives. The kernel needs `CONFIG_NF_TABLES_BRIDGE`.
- **Test:** `TestFramesOfRenamedBridgePortDoNotReachHost` failed without a fix. `TestFramesOfRenamedPortOfBridgeWithAddressDoNotReachHost`
  and `TestFramesOfOtherBridgePortReachHost` failed with the first attempt.
