# second-move-loses-connections

Two quick moves stalled an established connection.

- **Status:** partly fixed
- **Remains:** A port loses its connections if it moves through five other hosts before any of them has pulled its entries, and either stayed under a minute on the host that has them, or over a minute on one of the five. Below feature level 4 the five moves suffice.
- **Found by:** an independent check of the documented exceptions.
- **Symptom:** The server's data did not arrive at the last host.
- **Cause:** A port's entry named one previous host, so nobody asked the first.
- **Fix:** From feature level 3 the port record and its entry also name the three hosts before the previous one. The new host asks them too,
  and they send only entries that nobody has pulled, so closed connections do not return.
  From level 4 the record also has the time of the last move, and the last host that had the port for a minute, or else its first. That host stays in the
  entry during any number of quicker moves.
- **Rejected:** A longer list only raises the bound. Replacing the host of the shortest stay could drop the one before the previous, which is the likeliest to have the entries.
- **The remaining case:** The controller does not learn of pulls, so the minute only estimates which host has the entries.
  A complete fix needs a replicated report of each pull, which doubles the commits of a move, and was not tried.
- **Cost:** Up to 20 bytes per earlier host in the entry, and 16 in the record of a port that has moved.
  The table size does not count those bytes: a first attempt did, and so showed tenants where their ports had been.
- **Test:** `TestEarlierHostSendsOnlyEntriesThatNobodyPulled` (no entries arrived), `TestPortRemembersEarlierHosts`.
  `TestPortRemembersTheHostOnWhichItLastSettled`, whose last step shows what remains.
