# closed-connections-return-from-former-host

Closed connections returned as `established` from a former host of their port.

- **Status:** partly fixed
- **Remains:** A connection that closed elsewhere without its entry or tombstone can return as `established` from a cut-off or stopped host that missed its port's departure and return, if the port leaves again before that host has caught up.
- **Found by:** an independent check of guest traffic.
- **Symptom:** 10 of 10 reset and expired connections returned for 24 hours and filled `concurrent_connections`.
- **Cause:** (1) Since the fix of evacuation-during-restart-loses-connections, a restart recorded a departure for a port that had been pulled
  or was never local, and kept its entries. (2) An unreachable host sent its copies after the closed entries had expired. (3) A cut-off
  source did not count the target's pull as a delivery.
- **Fix:** (1) Two spare flags of a record say which end the host does not hold it for. (2) While a pull or migration is open, a host keeps a
  tombstone of each closed connection, imports no open copy of it, and passes it to the port's next host. (3) A spare flag of a request says
  that its sender no longer mirrors. (4) Tombstones can be lost, so an entry that may be outdated is `unconfirmed`: one that is imported late, or
  that stayed on a host while its port was elsewhere. It admits the same packets, but does not count until a segment uses it or a current copy
  confirms it. The state reuses the flag that marks an unverified UDP entry, so no format changes.
- **The remaining case:** That host answers the pull at once and as the previous host, and neither host knows that it missed packets.
  Distrusting every cut-off host would stop counting the idle connections of its other moves too.
- **Failed attempts:** Tombstones of a session, which were not passed on, left a second move and an unreachable target unfixed.
- **Cost:** A read lock for each new entry, a pass over the entries at each start, arrival and release, and up to 262,144 tombstones.
  Storing tombstones would need a new file format, and was not tried. An idle connection that is `unconfirmed` does not count either, and a closed
  one keeps its uncounted entry until the idle timeout. A table in which a port returns is acknowledged after one pass over the entries.
- **Test:** `TestClosedConnectionDoesNotReturn*` (the entry returned), `TestUnconfirmedEntryCountsFromItsNextSegment`,
  `TestIdleConnectionStaysEstablishedAfterPromptTransfers`. `TestClosedConnectionDoesNotReturnFromHostThatMissedDepartureAndReturn` shows
  what remains. `TestBothEndsLeaveDuringRestart` now binds its second port to the host before both leave.
  An independent check confirmed that it still fails when `restoreDepartures` records no departure.
