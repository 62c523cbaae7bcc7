# nat-entry-blackholes-tunnel-after-restart

A NAT guest's datagrams during a restart cut the tunnel to a peer for good.

- **Status:** fixed
- **Found by:** an independent check of public bug reports and library contracts.
- **Symptom:** The peer dropped every packet as `unprivileged_tunnel_port`.
- **Cause:** The guest's NAT entries held the source ports, so the kernel translated the switch's own, in entries that its packets kept
  alive.
- **Fix:** The persistent reservation keeps such entries from being confirmed. A starting switch also deletes the NAT entries that use its
  source ports. `notrack` was rejected, because an output firewall that accepts by connection state would then drop the tunnel.
- **Cost:** One listing of the kernel's connection table per start, in the background.
- **Test:** `TestSwitchDeletesEarlierTranslationsOfItsSourcePorts` (no ping passed).
