# backlog-lowers-link-rank

A leader ranked itself as isolated while it sent a backlog to a follower of an earlier release.

- **Status:** fixed
- **Found by:** an independent check of the code, by reading.
- **Symptom:** The rank fell although the link made progress.
- **Cause:** No probe is sent during a backlog, and `isEchoOverdue` counted only echoes.
- **Fix:** It uses the link prober's measure of silence.
- **Cost:** None.
- **Test:** `TestEchoBehindAMovingBacklogIsNotOverdue`.
