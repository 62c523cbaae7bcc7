# retransmitted-fin-closes-entry

One retransmitted FIN closed a half-closed connection's entry.

- **Status:** fixed
- **Found by:** an independent check of the packet path.
- **Symptom:** The entry expired after 120 s, and a later reply was dropped.
- **Cause:** Any second FIN counted as the other end's.
- **Fix:** The record and the replicated entry say which ends have sent a FIN, in spare bits.
- **Cost:** An entry of an earlier release has neither bit and behaves as before.
- **Test:** `TestRetransmittedFINLeavesConnectionHalfClosed` (the entry was closed). `TestRandomSequencesEqualLinux` now ends a flow at this
  difference from nf_conntrack, if the verdicts agree and the flow's history explains it.
