# second-move-loses-connections

Two quick moves stalled an established connection.

- **Status:** partly fixed
- **Remains:** A port loses its connections if it moves through five other hosts before any of them has pulled its entries, or through two below feature level 3.
- **Found by:** an independent check of the documented exceptions.
- **Symptom:** The server's data did not arrive at the last host.
- **Cause:** A port's entry named one previous host, so nobody asked the first.
- **Fix:** From feature level 3 the port record and its entry also name the three hosts before the previous one. The new host asks them too,
  and they send only entries that nobody has pulled, so closed connections do not return.
- **The remaining case:** With real switches, a connection survived four moves in one transaction and stalled after five, although its first
  host was running. The controller does not learn of pulls, so it cannot tell which former host to keep, and a longer list only raises the bound.
  A complete fix needs a replicated report of each pull, and was not tried.
- **Cost:** Up to 20 bytes per earlier host in the entry.
  The table size does not count those bytes: a first attempt did, and so showed tenants where their ports had been.
- **Test:** `TestEarlierHostSendsOnlyEntriesThatNobodyPulled` (no entries arrived), `TestPortRemembersEarlierHosts`.
  `TestPortRemembersFirstHostAfterFiveMoves` shows what remains.
