# port-reservation-ignores-user-override

The reservation at boot named `fabric-switch` although a `User=` override ran the switch as another user.

- **Status:** fixed
- **Found by:** an independent check of the fix of first-start-without-tap-drops-tunnel-packets. No release had it.
- **Symptom:** The table lacked the switch's user. A switch with `--tap`, the package's default, replaces the table, and one without does not.
- **Cause:** `--user` took precedence over the owner of the credentials directory, and is looked up only in `/etc/passwd`.
- **Fix:** The owner, which systemd sets from `User=`, takes precedence unless it is root. It needs no lookup.
- **Cost:** Before the first start root is the owner, so a new host with an override and without `--tap` must also override `--user`.
- **Test:** `TestPackagedReservationAcceptsTheSwitchUser` (the table lacked the owner).
