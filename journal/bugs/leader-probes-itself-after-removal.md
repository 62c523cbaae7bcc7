# leader-probes-itself-after-removal

A replica that had served a removal counted itself as a silent voter for good.

- **Status:** fixed
- **Found by:** an independent check of consensus.
- **Symptom:** With one replica down, each leader resigned after 3 s.
- **Cause:** A removal exchanged evidence with the serving replica too, which registered it as a peer that echoes
  probes.
- **Fix:** A replica never registers its own name as a peer, and the prober skips its own id.
- **Cost:** None.
- **Test:** `TestLeaderThatServedARemovalAwaitsNoEchoFromItself`. Without the fix, the leader resigned.
