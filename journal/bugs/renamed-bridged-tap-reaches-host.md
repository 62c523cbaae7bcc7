# renamed-bridged-tap-reaches-host

While a TAP device in a bridge was renamed, its frames reached the host's sockets.

- **Status:** fixed
- **Found by:** an independent check of the packet path.
- **Symptom:** 62 datagrams arrived during 30 renames.
- **Cause:** The filter by device index covered the devices on top of a TAP device, but not its master.
- **Fix:** It covers a master without an IP address. One with an address is left alone, because dropping its packets could cut the host off;
  its operator has joined the host to the guest's network.
- **Cost:** An address listing a second for each bridged TAP device.
- **Test:** `TestFramesOfRenamedBridgePortDoNotReachHost` failed without the fix.
