# copy-activates-requested-peering

A copy of two exports activated a peering that neither tenant had accepted.

- **Status:** fixed
- **Found by:** an independent check of the clients.
- **Symptom:** Two requests in the source, an active peering in the copy.
- **Cause:** Any entry in the peer's file counted as consent, and a second request activates the first.
- **Fix:** An administrator's apply of `state: requested` never activates a peering: the second request is skipped with a warning, also in a later or separate apply.
- **Cost:** The copy has one of the two requests.
- **Test:** `TestCopyDoesNotActivateMutualRequests`: the peering was active.
