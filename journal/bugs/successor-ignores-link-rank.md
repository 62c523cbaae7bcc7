# successor-ignores-link-rank

A leader that shut down could hand over to a voter that loses large packets.

- **Status:** fixed
- **Found by:** an independent check of the code, by reading.
- **Symptom:** The voter with the lower rank was selected.
- **Cause:** `selectSuccessor` compared only logs and response times.
- **Fix:** The rank decides first.
- **Cost:** None.
- **Test:** `TestSuccessorHasTheHighestLinkRank`.
