# new-cluster-reaches-untagged-switch

A switch of the first release that still runs for a former cluster delivers packets of a new one.

- **Status:** open
- **Remains:** If a host enrolls in a new cluster while its switch of 766c48d still runs for a former one, that switch delivers the new cluster's packets to former ports with the same ids and addresses. Stop it before the host enrolls.
- **Found by:** an independent check of the fix of untagged-switch-reaches-new-cluster.
- **Symptom:** A tenant of the former cluster received 20 of 20 datagrams. With a former switch of a8ef4fa it received none.
- **Cause:** 766c48d ignores the cluster tag, and switches tunnel to a host that has enrolled but never connected.
- **Fix:** None was tried. 766c48d rejects a header only by its first word or its option header, so new clusters would need
  another Geneve option type, which is a new wire format.
- **Test:** `TestFirstReleaseRejectsPacketOfNewCluster` (expected failure).
