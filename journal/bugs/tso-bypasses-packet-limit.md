# tso-bypasses-packet-limit

TSO frames without DF exceeded `packets_per_second`.

- **Status:** fixed
- **Found by:** an independent check of the packet path.
- **Symptom:** 24 times the limit reached the other host.
- **Cause:** The limit counted the guest's segment size, which the tunnel then lowered.
- **Fix:** The tunnel charges the sender for the further segments or fragments that the path's MTU causes. Measuring at the guest MTU would
  miss narrower paths.
- **Cost:** None.
- **Test:** `TestPacketLimitCountsSegmentsThatFitTheTunnel` (the limit was exceeded).
