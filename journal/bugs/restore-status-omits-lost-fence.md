# restore-status-omits-lost-fence

`restore-status` names neither a lost fence nor a port that the release enables again.

- **Status:** open
- **Remains:** `restore-status` shows a `host fence` or `port disable` that a restore lost only in the entry counts. The release undoes it unless the operator repeats it.
- **Found by:** an independent check of the operator's tools.
- **Symptom:** After the release, both flows went from 0 to 20 of 20 packets.
- **Cause:** The report has lists only for rules, disconnected ports, machines and tokens, although the collected tables have both flags.
- **Attempts:** None. It needs two new lists in the API, and the manual promises only the existing ones.
- **Test:** `TestKnownBugRestoreReportOmitsAPortThatTheReleaseEnables`, an expected failure.
