# usage-total-overflows

A host's report could lower any tenant's usage to a value of its choice.

- **Status:** fixed
- **Found by:** an [independent check](../independent-check-operators.md) of the operators' features.
- **Symptom:** After a record of 2^64 - 100 bytes, a total of 100 was 0.
- **Cause:** The sum of the records wrapped around.
- **Fix:** It saturates. A false report is then evident, and the true records remain for each port.
- **Cost:** None.
- **Test:** `TestReportThatOverflowsATotalDoesNotLowerIt`
