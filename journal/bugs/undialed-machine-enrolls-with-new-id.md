# undialed-machine-enrolls-with-new-id

A machine that enrolled again during a restore's hold, before it had dialed, got a new id.

- **Status:** partly fixed
- **Remains:** A machine that a restore forgot forwards nothing until the release if it enrolls again before it has dialed, and either no connected switch's table names it or the backup has an earlier host of its name.
- **Found by:** an independent check of the operator's tools.
- **Symptom:** It discarded its table, and forwarded nothing until the release.
- **Cause:** A former id is resumed only from a verdict, which only a dial or `restore-status` committed.
- **Fix:** During a hold, the enrollment of an unknown name first commits the verdicts of the machines that the other switches' tables name.
  The rest needs a proof of the former certificate in the enrollment request, which was not tried.
- **Cost:** Such an enrollment takes as long as `restore-status`.
- **Test:** `TestUndialedMachineThatATableNamesKeepsItsID`, which got a new id without the fix, and the expected failure `TestKnownBugUndialedMachineThatNoTableNamesGetsANewID`.
