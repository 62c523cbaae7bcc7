# unsynced-end-mark

A power loss just after a commit, followed by damage to that record, lost the commit.

- **Status:** fixed
- **Found by:** the random schedules, in about 3 of 400 seeds.
- **Symptom:** With one replica down, the other two lost power after a commit, and the last sector of one log was
  zeroed. That replica and the lagging one elected a leader and used the version again.
- **Cause:** The end mark was synced up to 100 ms after the acknowledgment, so the damaged record looked like a torn
  write.
- **Fix:** `Log.Append` syncs the record, then the mark, and only then returns. The oracle has no excuse for this loss
  any more.
- **Cost:** Two syncs per log write instead of one: about 0.7 ms per commit in the measurements of
  `journal/log-end-mark.md`, which were not repeated.
- **Test:** `TestAppendAwaitsSyncOfEndMark`. Without the fix, `Append` succeeded although the mark's sync failed.
