# inbound-burst-for-departed-port-crashes-switch

A switch crashed on a burst from a gateway for a port that had left its host.

- **Status:** fixed
- **Found by:** an independent review of outside traffic, before its release.
- **Symptom:** A nil dereference in `findNAT`. Any move, unbinding or deletion of a busy port with a public address could cause it, until the gateways had the version.
- **Cause:** The scheduler's `FindInboundEndpoint` searched the segment of a port that it had not found. An idle worker bypasses the scheduler for up to 32 frames, so the tests and the fuzzer, which send single packets, never called it.
- **Fix:** It returns when the port is not local.
- **Cost:** None.
- **Test:** `TestBurstOfAStaleGatewayForADepartedPortIsDropped`.
