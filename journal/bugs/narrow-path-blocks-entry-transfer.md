# narrow-path-blocks-entry-transfer

Entries did not follow a move over a path MTU below 1,172 bytes.

- **Status:** fixed
- **Found by:** an independent check of guest traffic.
- **Symptom:** 0 of 20 connections worked.
- **Cause:** A full message had 16 entries whatever the path. A request with a certificate could also be too large.
- **Fix:** After 630 ms without an acknowledgment, a transfer continues with 7 entries a message, which fit 576 bytes. Every second slow
  repetition of a request has only the grant.
- **Cost:** A transfer to a peer that was silent for that long takes up to 16/7 as many round trips.
- **Test:** `TestEntriesFollowMoveOverNarrowPath` (the pull never ended).
