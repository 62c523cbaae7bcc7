# closed-connections-return-from-former-host

Closed connections returned as `established` from a former host of their port.

- **Status:** fixed at feature level 3
- **Found by:** an independent check of guest traffic.
- **Symptom:** 10 of 10 reset and expired connections returned for 24 hours and filled `concurrent_connections`.
- **Cause:** (1) Since the fix of evacuation-during-restart-loses-connections, a restart recorded a departure for a port that had been pulled
  or was never local, and kept its entries. (2) An unreachable host sent its copies after the closed entries had expired. (3) A cut-off
  source did not count the target's pull as a delivery.
  (5) A host that missed its port's departure and return answered the next pull at once. (6) A target that missed an abort kept its copies
  for the next migration. (7) A retransmitted message kept the state of its first transmission. (8) An aborted migration discarded the resets
  that awaited a pull.
- **Fix:** (1) Two spare flags of a record say which end the host does not hold it for. (2) While a pull or migration is open, a host keeps a
  tombstone of each closed connection, imports no open copy of it, and passes it to the port's next host. (3) A spare flag of a request says
  that its sender no longer mirrors. (4) Tombstones can be lost, so an entry that may be outdated is `unconfirmed`: one that is imported late, or
  that stayed on a host while its port was elsewhere. It admits the same packets, but does not count until a segment uses it or a current copy
  confirms it. The state reuses the flag that marks an unverified UDP entry, so no format changes.
  (5) A request has the port's move count, and a host that is more than one move behind sends its entries as `unconfirmed`. Below feature
  level 3 there is no move count, and such a host still sends them as `established`. (6) The pull at a migration's completion must confirm the
  target's copies, and a target whose message was unacknowledged for 2 s confirms none. (7) Each transmission compares its entries with the
  table. (8) Those resets are kept until the pull ends.
- **Failed attempts:** Tombstones of a session, which were not passed on, left a second move and an unreachable target unfixed.
- **Cost:** A read lock for each new entry, a pass over the entries at each start, arrival and release, and up to 262,144 tombstones.
  Storing tombstones would need a new file format, and was not tried. An idle connection that is `unconfirmed` does not count either, and a closed
  one keeps its uncounted entry until the idle timeout. A table in which a port returns is acknowledged after one pass over the entries.
  So is one that completes a migration to the host. If the source is then unreachable, idle connections do not count until their next segment.
  A request has 8 more bytes, and each sent TCP entry costs a lookup. In 5,000 simulated histories of random moves and faults, (5) to (8) and the
  fix of [arriving-server-revives-reset-connections](arriving-server-revives-reset-connections.md) reduced the reset connections that
  were `established` from 140 of 38,525 to 0. The idle ones that were `unconfirmed` rose from 1,336 of 5,000 to about 1,500.
- **Test:** `TestClosedConnectionDoesNotReturn*` and `TestResetBeforePullOutlastsAbortedMigration` (the entry returned),
  `TestUnconfirmedEntryCountsFromItsNextSegment`, `TestIdleConnectionStaysEstablishedAfterPromptTransfers`.
  `TestBothEndsLeaveDuringRestart` now binds its second port to the host before both leave.
  An independent check confirmed that it still fails when `restoreDepartures` records no departure.
