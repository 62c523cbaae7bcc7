# local-user-binds-tunnel-port

A local user could bind the tunnel port while the switch was restarting or stopped.

- **Status:** partly fixed
- **Remains:** A local user can bind a new tunnel address before the switch first starts there, or that of a stopped switch with a non-default credentials directory. The user then reads its packets and blocks its start.
- **Found by:** an independent check of the documented exceptions.
- **Symptom:** The user read tenants' packets, and the switch exited with "address already in use".
- **Cause:** Only TAP descriptors went to systemd's descriptor store, and systemd 252 empties the store when the unit stops.
- **Fix:** The first tunnel socket is stored too, and the next process inherits it with an empty queue. The unit `fabric-switch-tunnel` binds the
  enrolled address at boot and holds that socket. The switch takes it from there, and passes back the one that it uses. Rejected by reasoning: an
  nftables rule leaves the bind possible, and a socket unit would start the stopped switch at the next packet.
- **Limit:** Nothing holds a new address before the switch's first start or the next boot, because an installation starts nothing. The unit
  serves only the default credentials directory.
- **Cost:** One idle process per host. An earlier release cannot bind the held port, so a downgrade releases it: see `package-rollback-stops-switch`.
- **Test:** `TestTunnelPortStaysBoundDuringRestart` and `TestTunnelPortStaysBoundWhileUnitIsStopped` (the bind succeeded). Under systemd 252, a user's
  bind failed after a stop, a restart of the holder, the deletion of its directory, and a boot with the switch disabled. The switch was active after a
  downgrade to a8ef4fa and after the next upgrade, and a purge freed the port.
  With this fix, `test/deployment` and all ten scripts of earlier package bugs that run real systemd passed.
  `TestKnownBugTunnelPortIsFreeUntilTheFirstStart`, an expected failure, shows that an address is registered although a foreign socket has it.
