# second-move-loses-connections

Two quick moves stalled an established connection.

- **Status:** fixed
- **Found by:** an independent check of the documented exceptions.
- **Symptom:** The server's data did not arrive at the last host.
- **Cause:** A port's entry named one previous host, so nobody asked the first.
- **Fix:** From feature level 3 the port record and its entry also name the three hosts before the previous one. The new host asks them too,
  and they send only entries that nobody has pulled, so closed connections do not return.
- **Cost:** Up to 20 bytes per earlier host in the entry. Below level 3, or after more than four moves without a pull, the entries are lost.
  The table size does not count those bytes: a first attempt did, and so showed tenants where their ports had been.
- **Test:** `TestEarlierHostSendsOnlyEntriesThatNobodyPulled` (no entries arrived), `TestPortRemembersEarlierHosts`.
