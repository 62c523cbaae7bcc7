# arriving-server-revives-reset-connections

Connections whose end the server's host missed count against the client again when both ports share a host.

- **Status:** open
- **Remains:** TCP connections whose end the server's host missed count against the client's `concurrent_connections` for up to 24 hours if the server moves to the client's host, or the client moves from a decommissioned host to the server's.
- **Found by:** an independent check of the fix of reset-connections-return-on-peer-host.
- **Symptom:** 10 of 10 connections were `established`, and the client opened 0 of 3. Its resets had been dropped, or its host had lost its entries and sockets.
- **Cause:** A timely transfer of the server's entries counts as current, although only the client's host saw them end.
  `markOutdatedEntries` also skips a port without a previous binding, which includes one whose previous host is decommissioned.
- **Fix:** None was tried. The import would have to know that the initiator is local and has no copy. For the second case, a move count
  above 0 is not sufficient: a port that is unbound and bound to the same host also has one, and its live connections must keep counting.
- **Test:** `TestResetConnectionDoesNotReturnWithItsServerOrAfterDecommissioning` (expected failure).
