# stalled-handshake-delays-status

`fabricctl status` and `replica remove` failed while a replica hung for the second time.

- **Status:** fixed
- **Found by:** an independent check of the core.
- **Symptom:** The status took 5 s, at which the client abandons it.
- **Cause:** A TLS handshake that had waited for the end of the first pause counted as the link's latency, and extended the status call.
- **Fix:** The status extends its timeout only for a replica that has sent a message within 2 s.
- **Cost:** A replica on a slow link is `unreachable` in the status until its stream is connected.
- **Test:** `TestStatusAnswersWhileAReplicaHangsAfterAStalledHandshake` failed without the fix.
