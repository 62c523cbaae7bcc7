# ended-migration-forgets-target

A move or unbind that ended a migration lost the connections that only the target had.

- **Status:** fixed
- **Found by:** an independent check of guest traffic.
- **Symptom:** 0 of 5 connections worked that the guest had opened while the source's switch was stopped.
- **Cause:** The port did not record the target as a former host.
- **Fix:** From feature level 3, it is the first of the earlier hosts. Tombstones keep its stale entries out: see closed-connections-return-from-former-host.
- **Cost:** The target counts among the port's last four hosts.
- **Test:** `TestPortRemembersTargetOfMigrationThatMoveEnds` (no earlier host), `TestConnectionsOfTargetFollowMoveThatEndsMigration`.
