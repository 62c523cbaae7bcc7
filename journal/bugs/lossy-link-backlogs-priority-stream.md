# lossy-link-backlogs-priority-stream

On replica links with 2% loss and an 80 ms round trip, Raft messages queued up. No release had this bug.

- **Status:** fixed
- **Found by:** an independent check of the fix for `host-reports-block-raft-stream`.
- **Symptom:** Of 300 changes/s, 85 to 113 committed, and many got 503.
- **Cause:** That fix set `MSG_EOR` on every write, so each small message took a segment of the congestion window.
- **Fix:** Only the write that completes 1,200 bytes sets it. Two runs then had 274 and 286 commits/s, without an error.
- **Cost:** None.
- **Test:** The second part of `TestPriorityStreamUsesSmallSegments` failed without the fix.
