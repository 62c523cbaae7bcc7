# local-user-sends-as-stopped-switch

With `net.ipv4.ip_unprivileged_port_start` below 280, any user could send from the source ports of a stopped switch.

- **Status:** fixed
- **Found by:** an independent check of the manual's caveats.
- **Symptom:** The datagram left the host, and receivers take such a one for the switch's.
- **Cause:** The persistent nftables table accepted every local socket.
- **Fix:** It accepts only those of root and of the switch's user. At boot, the unit names that user.
- **Cost:** One more rule for each packet that the host sends or routes (not measured). `/readyz` still fails on the setting, because a
  switch without `--tap` has no table, and a flush removes it while the switch is stopped.
- **Test:** `TestOtherUserCannotSendFromSourcePortsOfStoppedSwitch` (the datagram was sent).
