# close-before-pull-leaves-no-tombstone

Connections that closed on a port's new host before their entries arrived returned as `established`.

- **Status:** partly fixed
- **Remains:** A connection that closes on a host without its entry can return from a former host that answers late, if that host drops the closing segments, the port moves or migrates again first, or 4,096 others have closed so.
- **Found by:** an independent check of the fix of closed-connections-return-from-former-host.
- **Symptom:** A port moved while its former switch was stopped, and reset 10 connections. All 10 returned when that switch started, and
  filled `concurrent_connections`.
- **Cause:** Only an entry that had been copied between hosts left a tombstone. (1) On the peer's host, the connection used the peer's own entry.
  (2) On a third host, its segments passed without an entry.
- **Fix:** (1) During a pull, every entry that precedes the port's arrival leaves a tombstone. (2) The host records the allowed FINs and resets
  that find no entry, and imports no open copy of such a connection from an earlier host. It does not pass these records on: they lack the SYN's
  sequence number, so the next host would apply them to a later connection with the same key.
- **Cost:** A read lock for each close, each import, and each FIN or reset without an entry. Up to 8,192 keys for each port during its pull.
- **Test:** `TestConnectionThatIsResetBeforeThePullDoesNotReturn` and `TestImportSkipsConnectionThatClosedWithoutAnEntry` (the entry returned).
  `TestConnectionThatIsResetWithoutAnEntryDoesNotReturnAfterASecondMove` shows what remains.
