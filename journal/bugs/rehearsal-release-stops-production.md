# rehearsal-release-stops-production

`backup release` in a rehearsal of a restore stopped the healthy production cluster for good.

- **Status:** partly fixed
- **Remains:** `backup supersede` or `release` in a rehearsal stops a reachable production replica that has no contact with a quorum at that moment, because it cannot be told from the survivor of a lost cluster.
- **Found by:** an independent check of the documented exceptions.
- **Symptom:** The command printed a version, and every production replica stayed `joining`.
- **Cause:** `serveSupersession` was unconditional, and `release` called it first, even if the release was then refused.
- **Fix:** The restored replica first asks every former replica whether it has contact with a majority. If one has, nothing is stopped without `supersede --force`. A check in each receiver alone would not do, because a superseded replica supersedes its peers; so the receiver also asks its own peers. `release` supersedes only after its dry run has passed. The manual says how to undo a supersession.
- **Cost:** A former cluster that has regained its quorum needs `--force`. A release queries the switches twice.
- **Test:** `TestRehearsalDoesNotStopClusterWithQuorum` (no refusal came) and `TestRefusedReleaseSupersedesNothing` (the former replica was called). `TestRehearsalDoesNotStopClusterThroughReplicaWithoutState` was added with the fix. `TestRehearsalDuringOutageOfProduction` shows what remains.
