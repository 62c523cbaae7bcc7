# boot-without-carrier-fails-autostart

A host that booted without underlay carrier started no autostart VM.

- **Status:** fixed
- **Found by:** an independent check of the package under systemd.
- **Symptom:** The switch exited with "cannot assign requested address", and libvirt found no device.
- **Cause:** The tunnel sockets and the MTU needed the tunnel address to exist.
- **Fix:** With `--tap` the sockets use `IP_FREEBIND`. Until the address exists, the MTU is that of the existing TAP devices or follows from
  1,500, and the readiness check `tunnel` fails.
- **Cost:** A mistyped tunnel address no longer ends a switch with `--tap`. On a jumbo underlay, a guest that starts before the link is up
  gets an MTU of 1,430.
- **Test:** `TestSwitchStartsWithoutItsTunnelAddress` (the switch exited).
