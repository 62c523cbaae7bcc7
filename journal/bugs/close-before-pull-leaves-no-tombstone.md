# close-before-pull-leaves-no-tombstone

Connections that closed on a port's new host before their entries arrived returned as `established`.

- **Status:** fixed
- **Found by:** an independent check of the fix of closed-connections-return-from-former-host.
- **Symptom:** A port moved while its former switch was stopped, and reset 10 connections. All 10 returned when that switch started, and
  filled `concurrent_connections`.
- **Cause:** Only an entry that had been copied between hosts left a tombstone. (1) On the peer's host, the connection used the peer's own entry.
  (2) On a third host, its segments passed without an entry.
- **Fix:** (1) During a pull, every entry that precedes the port's arrival leaves a tombstone. (2) The host records the allowed FINs and resets
  that find no entry, and a local port's dropped resets. An earlier host's copy of such a connection is imported as `closed` after two FINs, and
  as `unconfirmed` after a reset, on a migration's target, or once the records are full. The host does not pass them on: they lack the SYN's
  sequence number. After another move the copy is late, which [closed-connections-return-from-former-host](closed-connections-return-from-former-host.md)
  covers, with its remaining case.
- **Failed attempts:** Importing no copy after a reset ([stale-reset-suppresses-import](stale-reset-suppresses-import.md)).
- **Cost:** A read lock for each close, each import, and each FIN or reset without an entry. Up to 8,192 keys for each port during its pull.
- **Test:** `TestConnectionThatIsReset*`, `TestImportSkipsConnectionThatClosedWithoutAnEntry` and
  `TestDroppedResetOfLocalPortMakesImportUnconfirmed` (the entry returned as `established`).
  An independent check found that `TestConnectionThatIsResetBeforeThePullDoesNotReturn` passed without (1) once it accepted `unconfirmed`.
  On the peer's host it again requires that no entry returns. The import test fails without (2).
