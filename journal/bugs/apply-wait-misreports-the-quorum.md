# apply-wait-misreports-the-quorum

`apply --wait` exited with 1 if the quorum was lost just after the enforcement, and with 3 if the replica lacked a route.

- **Status:** fixed
- **Found by:** an independent check of the fix for `apply-wait-answers-for-recreated-tenant`.
- **Symptom:** "its wait ended" instead of a pending version. Against release 766c48d, it blamed a quorum that was present.
- **Cause:** Every failure of the check of the tenants' ids was an error, and every retried failure of the wait counted as a lost quorum.
- **Fix:** An unavailable cluster makes that check's result pending, with exit code 3. A final 404 "no route matches" is reported as an error.
- **Cost:** If the quorum is lost during an upgrade and a replica of 766c48d answers last, the exit code is 1.
- **Test:** `TestApplyIsPendingIfTheQuorumIsLostAfterEnforcement` and `TestApplyNamesTheRouteThatAnEarlierReleaseLacks` failed without the fix.
