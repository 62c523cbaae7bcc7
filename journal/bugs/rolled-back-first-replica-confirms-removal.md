# rolled-back-first-replica-confirms-removal

A rolled-back first replica below `--expected-replicas` confirmed removals.

- **Status:** fixed
- **Found by:** an independent check of the fix for `first-replica-rollback-forks-cluster`.
- **Symptom:** The removal of a voter of the real cluster succeeded or got "unknown replica", and that replica kept voting.
- **Cause:** Removals were exempt from the check, so that a mistaken `join` could be undone.
- **Fix:** A sole voter refuses them until the cluster has been complete. With two voters, the other one confirms the membership.
- **Cost:** A mistaken `join` can be removed only after a second replica votes. Until then, a `join` with the same name changes its address.
- **Test:** `TestRolledBackFirstReplicaConfirmsNoRemoval` and `TestRolledBackFirstReplicaCommitsNothingBelowTheExpectedVoterCount` failed without the fix.
