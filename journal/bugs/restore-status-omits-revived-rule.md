# restore-status-omits-revived-rule

`restore-status` omitted a revived rule whose switches did not answer.

- **Status:** fixed
- **Found by:** an independent check of the operator's tools
- **Symptom:** No `+ rule` line appeared, and the release put the revoked rule back in force.
- **Cause:** Rules were listed only for hosts that answered.
- **Fix:** A host without an answer lists the rules of its target that no answering switch holds.
- **Cost:** None.
- **Test:** `TestRestoreReportsTheRulesOfANetworkWhoseSwitchesAreDown`, which got no rule.
