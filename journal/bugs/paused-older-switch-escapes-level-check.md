# paused-older-switch-escapes-level-check

An older switch that was paused during a raise stayed connected.

- **Status:** fixed
- **Found by:** an independent check of earlier leads
- **Symptom:** Its acknowledgments counted at the new level.
- **Cause:** The level was checked only at the Hello.
- **Fix:** Applying a raise closes the streams of older switches before its version is published.
- **Cost:** None.
- **Test:** `TestRaisingTheLevelEndsTheStreamOfAnOlderSwitch`, which got the version's delta.
