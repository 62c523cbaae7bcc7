# join-replaces-replica-behind-cut-link

`join` replaced a running voter that the serving replica could not reach.

- **Status:** fixed
- **Found by:** an independent check of consensus.
- **Symptom:** The request succeeded instead of answering 409, and the voter was cut off.
- **Cause:** Only the serving replica looked for it.
- **Fix:** It also asks the other members whether a message of that replica arrives during the call.
- **Cost:** Replacing a replica takes up to 0.8 s longer, plus the latency of a call.
- **Test:** `TestPeerReportsAReplicaBehindACutLink`.
