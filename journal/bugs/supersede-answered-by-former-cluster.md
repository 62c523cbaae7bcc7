# supersede-answered-by-former-cluster

`backup supersede` that reached a former replica first reported that every former replica had confirmed.

- **Status:** fixed
- **Found by:** an independent check of the operator's tools.
- **Symptom:** Exit code 0 and `did not confirm: 0`, while the former cluster kept committing.
- **Cause:** Both clusters accept the same URLs and tokens, and a cluster without former members returned an empty list.
- **Fix:** A cluster that was not restored answers 404. The client asks every server for its version and sends the request to the one with the highest, which also covers a former cluster that has an earlier restore.
- **Cost:** One status request for each server. If no URL of the restored cluster answers, a former cluster with an earlier restore still reports on that one. That is part of the known issue [unreachable-former-replicas-commit](unreachable-former-replicas-commit.md).
- **Test:** `TestFenceGoesToTheRestoredCluster` (an empty list) and `TestSupersedeFailsInClusterThatWasNotRestored` (no error).
