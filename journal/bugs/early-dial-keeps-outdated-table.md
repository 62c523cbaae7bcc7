# early-dial-keeps-outdated-table

A former machine that dialed while a restored replica was loading its backup kept its outdated table.

- **Status:** fixed
- **Found by:** an independent check of the fix of [returned-machine-of-older-release-is-not-awaited](returned-machine-of-older-release-is-not-awaited.md).
- **Symptom:** It was connected, and passed 20 of 20 packets of a deleted tenant while the deletion read as enforced.
- **Cause:** Its table was judged once, by the empty state, and a held switch sends no further Hello.
- **Fix:** The table is judged again when the session is held. Any other switch gets a delta, or is refused and dials again.
- **Cost:** None known.
- **Test:** `TestHeldSwitchIsJudgedByTheStateThatAdmitsIt`, which failed without the fix. The bug's script passes.
