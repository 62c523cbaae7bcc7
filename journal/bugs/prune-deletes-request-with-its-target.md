# prune-deletes-request-with-its-target

`apply --prune` deleted a listed peering request together with its target network.

- **Status:** fixed
- **Found by:** an independent check of the clients, in 1 of 95 random export round trips.
- **Symptom:** `apply` exited with 0, and `diff` then showed the request.
- **Cause:** A request's target need not exist, but networks are pruned last, and that deletes the requests to them.
- **Fix:** The plan makes such a request after the deletion. It is then bound to no network, so nobody can accept it.
- **Cost:** One read for each listed request whose target a complete list omits.
- **Test:** `TestPruneKeepsAListedRequestWhoseTargetItDeletes`, which failed without the fix.
