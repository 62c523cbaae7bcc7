# decommissioned-host-pulls-entries

A decommissioned host obtained, and thereby deleted, later connection entries.

- **Status:** limit
- **Remains:** A decommissioned host that had a port can pull the entries that an earlier host holds of it, if that host is cut off from the controller. No fix exists that keeps the pulls from such a host. Below feature level 3, it can pull from a synchronized host too.
- **Found by:** an independent check of the documented exceptions.
- **Symptom:** After an unbind it had the entries, and the port returned to a host without them.
- **Cause:** Any signed request was answered for an unbound port, and the retained copy was dropped when the port returned.
- **Fix:** From feature level 3, a requester that the table does not confirm needs a grant: the CA's signature of the port, the requester's
  tunnel address and a version at which the port is bound there. That version must follow the last one in which the answering host had the
  port or saw it unbound; after a restart, its stored version stands in. A port of which it has no record gets an empty transfer. Each delta
  says whether grants are in use, and `addresses.json` keeps that across a restart. A port that returns without a previous host gets the
  retained copy, and entries that cannot be retained are not released. A synchronized host answers a grant only once its replica has confirmed
  that the requester's address is that of an unfenced host.
- **Failed attempts:** The requester's own table version stops only an unmodified switch; it remains the check below level 3. Letting a
  synchronized host refuse requests for a port that its table shows as unbound left a host without the network open. A grant in the port's
  table entry was not built: the compiler would need the CA's key, and a signature for every port.
- **Cost:** One request to a replica and one ECDSA signature for each pull, repeated every 10 s while the pull makes no progress. If the previous
  host's table does not name the new host, the pull waits for that round trip and for the confirmation. A new host that restarts before the pull needs a replica
  again: on the programs it had 0 of 20 entries while cut off, and all 0.13 s after its return.
  An independent check paused the only replica, or cut it off from the previous host, just before a pull. All connections resumed, but after
  1.7 to 3.4 s instead of 0.2 to 0.4 s.
- **Why the rest has no fix:** Host A is cut off from the controller, and its port moves to B, which gets a grant but cannot reach A. In one run B is then
  decommissioned, and in another it is only cut off from the controller. When B reaches A, both have had the same inputs in both runs, clocks included.
  A must answer in the second, because a pull works for 15 minutes, even from a host without a controller. So it answers in the first.
  Below level 3, replicas of an earlier release cannot confirm a requester.
- **Test:** `TestGrantOfDecommissionedHostIsRefused` (it got 100; on the programs it got 20 of 20, and now gets none),
  `TestHostWithoutCurrentGrantGetsNoAnswer` (it was answered in all four states), `TestNextHostGetsEntriesWithItsGrant`,
  `TestPullRequestsGrantUntilItHasCurrentOne`, `TestGrantOfPortWithoutRecordGetsEmptyTransfer`, `TestHostGetsGrantOnlyForItsUnfencedBinding`,
  `TestRequesterWithEarlierTableGetsNoEntries` (it got 100), `TestReturningPortGetsRetainedEntries`
  (it had none). `TestKnownBugGrantOutlivesItsBinding` is an expected failure.
