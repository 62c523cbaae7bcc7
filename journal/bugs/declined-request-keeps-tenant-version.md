# declined-request-keeps-tenant-version

Declining a peering request did not raise the requester's version.

- **Status:** fixed
- **Found by:** an independent check of the core.
- **Symptom:** A stale `expected_version` passed and created the request again.
- **Cause:** Only active peerings counted as writes of the other tenant.
- **Fix:** From feature level 3, a `peering_delete` of an incoming request writes its tenant. The deletion of a request's target
  stays invisible.
- **Cost:** None.
- **Test:** `TestDeclinedRequestRaisesTheVersionOfItsTenant` saw the stale write accepted.
