# restore-below-level-3-strands-connection-entries

After a restore from feature level 3 to 2, a port that left a host without a controller lost its connections.

- **Status:** fixed
- **Found by:** an independent check of the fix of `decommissioned-host-pulls-entries`, which caused it.
- **Symptom:** 0 of 4 connections worked 25 s after the move.
- **Cause:** One flag meant both that a switch requires grants and that it requests them. The previous host still required one, and the new host
  requested none.
- **Fix:** A switch requests a grant at every level, from any replica that supports level 3. What a host requires is unchanged. If a request has no
  room for both the signature and the grant, its repetitions alternate between them, because an earlier release reads only the signature.
- **Cost:** Each pull costs a request to a replica and an ECDSA signature below level 3 too. Programs of an earlier release have no grants: if the
  replica or the new host is also downgraded, the previous host answers only once it has reached the restored cluster.
- **Test:** `TestHostThatRequiresNoGrantsGetsEntriesOfOneThatDoes` (it got 0 of 100), `TestGrantIsRequestedFromEveryReplicaThatSupportsIt`,
  `TestRequestWithGrantFitsMessage`. On the programs, 4 of 4 connections work, and a decommissioned host still gets 0 of 20 entries.
- **Since 0.4.0:** Every pull uses a grant, and a restore raises the level to 3, so the case and the switch's tests of it are gone.
