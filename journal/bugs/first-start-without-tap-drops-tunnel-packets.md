# first-start-without-tap-drops-tunnel-packets

A packaged switch without `--tap` sent no tunnel packet between its installation and the first reboot.

- **Status:** fixed
- **Found by:** an independent check of the fix of local-user-sends-as-stopped-switch. No release had it.
- **Symptom:** 0 of 10 allowed datagrams left the host, while `/readyz` was 200.
- **Cause:** `reserve-ports` took the owner of the credentials directory for the switch's user. Before the first start, that is root.
- **Fix:** The unit passes `--user fabric-switch`. 10 of 10 datagrams arrive.
- **Cost:** A flag.
- **Test:** `TestPackagedReservationAcceptsTheSwitchUser` (the table lacked the user).
