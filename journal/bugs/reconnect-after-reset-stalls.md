# reconnect-after-reset-stalls

A connection that reused the ports of a just-reset one hung after its handshake.

- **Status:** fixed
- **Found by:** an independent check of the packet path.
- **Symptom:** The entry stayed `close`, and the server's data was dropped.
- **Cause:** A late segment of the old connection overwrote the record of the SYN, or closed the new entry.
- **Fix:** The initiator's last unanswered SYN has fields of its own, in spare bytes of the record. Its SYN-ACK restarts the entry, once.
- **Cost:** None.
- **Test:** `TestHandshakeSurvivesLateSegmentsOfResetConnection` (both cases failed), `TestResponderCannotReopenResetConnection`.
  `TestRandomSequencesEqualLinux` now ends a flow at this difference from nf_conntrack, if the verdicts agree and the flow's history
  explains it.
