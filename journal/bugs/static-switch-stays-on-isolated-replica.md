# static-switch-stays-on-isolated-replica

Behind one proxy address, a switch never left a replica without a quorum.

- **Status:** fixed
- **Found by:** an independent check of earlier leads
- **Symptom:** The revocation stayed pending.
- **Cause:** An address had at most one stream.
- **Fix:** A switch with fewer static addresses than replicas dials an address again beside its stream. It sends a Hello only if
  it has reached another replica.
- **Cost:** Without any quorum, such a switch makes a handshake per address every 3 s.
- **Test:** `TestSwitchBehindOneProxyLeavesAFailedReplica` and `TestSwitchBehindOneProxyKeepsItsStreamUntilAnotherReplicaAnswers`,
  whose switches stayed.
