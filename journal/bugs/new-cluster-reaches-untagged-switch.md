# new-cluster-reaches-untagged-switch

A switch of the first release that still runs for a former cluster delivers packets of a new one.

- **Status:** partly fixed
- **Remains:** If a host enrolls in a cluster that an earlier release created while its switch of 766c48d still runs for another one, that switch delivers packets to former ports with the same ids and addresses. In any cluster, so it does with those of a sender that has lost `addresses.json` of its state directory and reached no replica since. Stop it before the host enrolls.
- **Found by:** an independent check of the fix of untagged-switch-reaches-new-cluster.
- **Symptom:** A tenant of the former cluster received 20 of 20 datagrams. With a former switch of a8ef4fa it received none.
- **Cause:** 766c48d ignores the cluster tag, and switches tunnel to a host that has enrolled but never connected.
- **Fix:** A switch that [requires the tag](untagged-switch-reaches-new-cluster.md) sets a reserved bit of the Geneve option header, in frames and
  in connection entries. 766c48d compares that whole header and drops the packet. a8ef4fa ignores the bit and checks the tag, so the switches of
  a cluster need not agree on it, as they would on another option type. `addresses.json` saves the requirement for a start with damaged credentials.
- **What remains:** An older cluster may have its own switch of 766c48d that missed the raise of the level, which must keep its traffic.
- **Cost:** RFC 8926 says that senders clear the reserved bits. A second option would comply, but take 4 bytes of the guests' MTU.
- **Test:** `TestFirstReleaseRejectsPacketOfNewCluster` (it was accepted), `TestRequirementOfClusterTagOutlivesCredentials`,
  `TestFirstReleaseAcceptsPacketOfItsUpgradedCluster`. The program of 766c48d now delivers 0 of 20 datagrams, also from a sender with an empty `ca.pem`.
  `TestKnownBugFirstReleaseAcceptsPacketOfClusterOfSecondRelease` is an expected failure.
