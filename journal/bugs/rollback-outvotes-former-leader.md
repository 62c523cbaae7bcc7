# rollback-outvotes-former-leader

A rolled-back replica outvoted the holder of a confirmed entry after that holder had won an election and resigned.

- **Status:** fixed
- **Found by:** `TestRolledBackLeaderDoesNotOutvoteRunningHolder`, in one of six runs with too little CPU time.
- **Symptom:** A command that `Propose` had confirmed was absent from all replicas.
- **Cause:** The protection of `rollback-outvotes-running-holder` ended too early, in three ways:
  1. It ended when the restarted replica knew a leader, although it had not received that leader's log.
  2. One failed call erased the holder's log end, although its Raft messages still arrived. A call needs a TLS handshake, so it fails first.
  3. The wait of 10 s ran out while the holder kept winning elections and failing to replicate.
- **Fix:** The protection lasts until the log has an entry of the first known leader's term, or of a later one. A failed call keeps the
  log end of a responsive peer. Heartbeats, appends and requests for votes also show their sender's log end, and the 10 s start anew
  with each message of a leader.
- **Cost:** After a restart, a voter that wins elections and can never deliver an entry blocks the others for as long as that lasts.
  Its small messages must arrive while even segments of 536 bytes do not. Stopping it ends the wait. If the first leader falls silent before
  the restarted replica has its first entry, the next election takes about 2 s longer.
- **Test:** `TestRolledBackReplicaDoesNotOutvoteAHolderThatHasLed` drops the holder's packets above 200 bytes from its election on.

| Runs that lost the command, of 10 | Fault of 5 s | Fault of 60 s |
| --- | --- | --- |
| No fix | 10 | 10 |
| All but the fix of cause 2 | 10 | 10 |
| All but the fix of cause 3 | 0 | 10 |
| The whole fix | 0 | 0 |

Reading the log of the first failure showed only cause 1. The test of 60 s takes about one second in virtual time.

## Rejected

Ending the protection at an entry whose term exceeds the stored one is not enough. A rollback lowers the stored term too, so such an
entry can be from before the restart, and a leader sends a long log in parts.
