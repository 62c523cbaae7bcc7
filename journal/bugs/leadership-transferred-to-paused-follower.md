# leadership-transferred-to-paused-follower

SIGTERM transferred the leadership to a paused follower.

- **Status:** fixed
- **Found by:** an independent check of earlier leads.
- **Symptom:** Writes stopped for 0.7 s.
- **Cause:** The successor was chosen by its log alone, and idle followers have equal logs.
- **Fix:** Only followers that replicate are candidates, and the latest response decides among equal logs.
- **Cost:** None.
- **Test:** `TestSilentFollowerIsNoSuccessor`. The former rule selected the silent follower.
