# local-user-binds-tunnel-port

A local user could bind the tunnel port while the switch was restarting or stopped, or before its first start.

- **Status:** fixed
- **Found by:** an independent check of the documented exceptions.
- **Symptom:** The user read tenants' packets, and the switch exited with "address already in use".
- **Cause:** Only TAP descriptors went to systemd's descriptor store, and systemd 252 empties the store when the unit stops.
- **Fix:** The first tunnel socket is stored too, and the next process inherits it with an empty queue. The unit `fabric-switch-tunnel` binds the
  enrolled address at boot and holds that socket. The switch takes it from there, and passes back the one that it uses. Rejected by reasoning: an
  nftables rule leaves the bind possible, and a socket unit would start the stopped switch at the next packet.
  `enroll` binds a new address before it registers it, starts the unit and passes it the socket, with the unit's user as the owner. If another user has
  the port, it registers nothing. Rejected: a privileged port by default, which needs no unit, but which existing firewalls do not allow.
- **Limit:** The unit serves only the package's switch. Any other, and an address that only `run --tunnel-address` names, needs a tunnel port below 1024.
- **Cost:** One idle process per host. An earlier release cannot bind the held port, so a downgrade releases it: see `package-rollback-stops-switch`.
- **Test:** `TestTunnelPortStaysBoundDuringRestart` and `TestTunnelPortStaysBoundWhileUnitIsStopped` (the bind succeeded). Under systemd 252, a user's
  bind failed after a stop, a restart of the holder, the deletion of its directory, and a boot with the switch disabled. The switch was active after a
  downgrade to a8ef4fa and after the next upgrade, and a purge freed the port.
  With this fix, `test/deployment` and all ten scripts of earlier package bugs that run real systemd passed.
  `TestEnrollmentKeepsOtherUsersFromTheTunnelAddress` (the address was registered). Under systemd 252, a user's bind succeeded before `enroll` and
  failed after it, and a switch with two workers then used the held socket.
