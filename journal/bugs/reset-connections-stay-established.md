# reset-connections-stay-established

A reset left its entry `established` for 24 hours.

- **Status:** fixed
- **Found by:** an independent check of the packet path.
- **Symptom:** Sequential connections used up `concurrent_connections`.
- **Cause:** A reset above the receiver's acknowledgment closed the entry only if it directly followed its sender's data.
- **Fix:** A reset at its sender's next sequence number closes it. Others in the window still do not.
- **Cost:** If that data was lost before the receiver, the entry closes while the receiver still has the connection.
- **Test:** `TestResetAfterUnacknowledgedDataCloses` (the entry stayed established). `TestRandomSequencesEqualLinux` now ends a flow at this
  difference from nf_conntrack, if the verdicts agree and the flow's history explains it.
