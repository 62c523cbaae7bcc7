# untagged-switch-reaches-new-cluster

A switch of release 0.1.0 that still ran for a former cluster could reach the ports of a new one.

- **Status:** fixed
- **Found by:** an independent check of the manual's caveats.
- **Symptom:** The receiver accepted a tunnel packet without a cluster tag.
- **Cause:** 0.1.0 sends no tag and no privileged source port. A receiver requires such a port only once the host's new switch has connected.
- **Fix:** Every switch drops a packet without its cluster's tag. 0.3.0 did so only if its credentials showed that the cluster had never had
  a switch of 0.1.0, by an alternative name of the CA or by a cluster id.
- **Cost:** A switch of 0.1.0 cannot exchange packets with one of 0.4.0.
- **Test:** `TestPacketWithoutTheClustersTagIsDropped`, `TestNewClusterDropsUntaggedTunnelPacket`.
