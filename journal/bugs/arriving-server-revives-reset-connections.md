# arriving-server-revives-reset-connections

Connections whose end the server's host missed count against the client again when both ports share a host.

- **Status:** fixed at feature level 3
- **Found by:** an independent check of the fix of reset-connections-return-on-peer-host.
- **Symptom:** 10 of 10 connections were `established`, and the client opened 0 of 3. Its resets had been dropped, or its host had lost its entries and sockets.
- **Cause:** A timely transfer of the server's entries counted as current, although only the client's host saw them end.
  `markOutdatedEntries` also skipped a port without a previous binding, which includes one whose previous host is decommissioned.
- **Fix:** On a host that holds the initiator's entries, the responder's copy confirms no entry, and creates only an `unconfirmed` one.
  A host records a port's move count when it leaves. A port that arrives with more than one further move, or with moves and no record, was
  on another host. One that is unbound and bound to the same host has exactly one, and its connections keep counting.
  Below feature level 3 there is no move count, so the entries of a port that returns from a decommissioned host are still `established`.
  The fix for an arriving responder applies at every level.
- **Cost:** The record ends at a restart and after 15 minutes, so the idle connections of a port that
  is unbound for that long do not count until their next segment.
- **Test:** `TestResetConnectionDoesNotReturnWithItsServerOrAfterDecommissioning` (the entry was `established`),
  `TestIdleConnectionStaysEstablishedAfterRebindingAndColocation`.
