# untagged-switch-reaches-new-cluster

A switch of the first release that still ran for a former cluster could reach the ports of a new one.

- **Status:** partly fixed
- **Remains:** A switch of 766c48d that still runs for a former cluster can reach ports with the same ids and addresses in a cluster that an earlier release created, or on a switch that has lost `addresses.json` of its state directory and reached no replica since.
- **Found by:** an independent check of the manual's caveats.
- **Symptom:** The receiver accepted a tunnel packet without a cluster tag.
- **Cause:** 766c48d sends no tag and no privileged source port. A receiver requires such a port only once the host's new switch has connected.
- **Fix:** A cluster that this release creates never admits such a switch, and its credentials show that: a generated CA has the alternative
  name `fabric://tagged-tunnel`, and a supplied one gets a cluster id. At level 3, a switch with such credentials drops untagged packets.
  The lab's prober and the tests that forge tunnel packets now send the tag, so that they still reach the checks that they test.
- **What remains:** In an older cluster the packet equals one from an own switch that missed the raise of the level, which must keep its
  traffic. Nothing records that a cluster of a8ef4fa never had level 1. A switch without readable credentials uses what
  `addresses.json` has saved, and one without that file does not know the level.
- **Failed attempts:** A mark in the subjects of the CA and of each certificate. With a host name of 253 bytes, the signed request for
  connection entries no longer fit its datagram.
- **Cost:** If 766c48d creates a cluster from a CA that this release generated, a switch of 766c48d that misses the raise to level 3 loses its traffic.
- **Test:** `TestUntaggedPacketOfFormerClusterIsDropped` (it was accepted), `TestNewClusterDropsUntaggedTunnelPacket`,
  `TestClusterOfFirstReleaseAcceptsUntaggedPacket`. `TestClusterOfSecondReleaseDropsUntaggedPacket` shows what remains.
