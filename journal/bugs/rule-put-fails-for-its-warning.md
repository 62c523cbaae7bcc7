# rule-put-fails-for-its-warning

`rule put` with a group failed if the read for its warning about empty groups failed.

- **Status:** fixed
- **Found by:** an independent check of the clients.
- **Symptom:** While that read got 429, a deny rule failed after 60 s without having been sent.
- **Cause:** The read's error ended the command.
- **Fix:** The read gets 5 s, and its error is ignored.
- **Cost:** The warning is then omitted.
- **Test:** `TestRulePutCommitsIfItsGroupsCannotBeRead` failed with 429.
