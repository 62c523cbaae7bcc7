# restart-gap-with-many-ports

A restart interrupted forwarding for seconds on a host with many ports, and the idle switch used much CPU time.

- **Status:** fixed
- **Found by:** an independent check of other systems' bug reports.
- **Symptom:** With 1,000 ports, the gap was 4.6 s, and the idle switch used 15% of a core.
- **Cause:** The switch configured every device again, with about 15 netlink requests and one nftables transaction each, before it forwarded. It also listed all devices twice a second.
- **Fix:** It attaches to its own devices, adds them to the host filter in batches, forwards, and configures them afterwards. The periodic
  listing takes at most 1% of a core, and notifications still cause one at once. On a busy machine, the gap is 0.8 s with 500 ports and 1.9 to 2.5 s with 1,000, and the idle switch uses 0.8%.
- **Limit:** Half of that gap is the kernel's time to detach the former process, about 1 ms per device. Closing the devices concurrently gained nothing.
  systemd keeps them attached, which was not measured.
- **Test:** `TestRestartResumesOwnDevicesBeforeItConfiguresThem`.
