# decommissioned-host-pulls-entries

A decommissioned host obtained, and thereby deleted, later connection entries.

- **Status:** partly fixed
- **Remains:** A grant does not expire, so a decommissioned host that had a port can pull the entries that an earlier host holds of it, until 15 minutes after that host has seen the port leave. Below feature level 3 it needs no grant.
- **Found by:** an independent check of the documented exceptions.
- **Symptom:** After an unbind it had the entries, and the port returned to a host without them.
- **Cause:** Any signed request was answered for an unbound port, and the retained copy was dropped when the port returned.
- **Fix:** From feature level 3, a requester that the table does not confirm needs a grant: the CA's signature of the port, the requester's
  tunnel address and a version at which the port is bound there. That version must follow the last one in which the answering host had the
  port or saw it unbound; after a restart, its stored version stands in. A port of which it has no record gets an empty transfer. Each delta
  says whether grants are in use, and `addresses.json` keeps that across a restart. A port that returns without a previous host gets the
  retained copy, and entries that cannot be retained are not released.
- **Failed attempts:** The requester's own table version stops only an unmodified switch; it remains the check below level 3. Letting a
  synchronized host refuse requests for a port that its table shows as unbound left a host without the network open. A grant in the port's
  table entry was not built: the compiler would need the CA's key, and a signature for every port.
- **Cost:** One request to a replica and one ECDSA signature for each pull, repeated every 10 s while the pull makes no progress. If the previous
  host's table does not name the new host, the pull waits for that round trip. A new host that restarts before the pull needs a replica
  again: on the programs it had 0 of 20 entries while cut off, and all 0.13 s after its return.
- **Options rejected:** By reasoning; neither was built. An expiry time would only shorten the interval, and make pulls depend on the hosts'
  clocks. Asking a replica about each grant would lose the entries of a cut-off host.
- **Test:** `TestHostWithoutCurrentGrantGetsNoAnswer` (it was answered in all four states), `TestNextHostGetsEntriesWithItsGrant`,
  `TestPullRequestsGrantUntilItHasCurrentOne`, `TestGrantOfPortWithoutRecordGetsEmptyTransfer`, `TestHostGetsGrantOnlyForItsUnfencedBinding`,
  `TestRestartedSwitchStillUsesGrants`, `TestRequesterWithEarlierTableGetsNoEntries` (it got 100), `TestReturningPortGetsRetainedEntries`
  (it had none). `TestKnownBugGrantOutlivesItsBinding` is an expected failure.
