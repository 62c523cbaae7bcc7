# local-user-binds-tunnel-port

A local user could bind the tunnel port during a restart.

- **Status:** partly fixed
- **Remains:** While the switch's unit is stopped, a local user can bind port 6081; a tunnel port below 1024 prevents that.
- **Found by:** an independent check of the documented exceptions.
- **Symptom:** The user read tenants' packets, and the switch exited with "address already in use".
- **Cause:** Only TAP descriptors went to systemd's descriptor store.
- **Fix:** The first tunnel socket is stored too, and the next process inherits it with an empty queue. What remains: systemd empties the
  store when the unit is stopped, so port 6081 is free after `systemctl stop` and before the first start. A tunnel port below 1024 closes
  that. The default stays, because firewalls name it.
- **Cost:** An earlier release cannot bind the stored port, so a downgrade must release it: see `package-rollback-stops-switch`.
- **Test:** `TestTunnelPortStaysBoundDuringRestart` (the bind succeeded).
