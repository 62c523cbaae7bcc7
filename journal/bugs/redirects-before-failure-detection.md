# redirects-before-failure-detection

After a planned stop, a replica got few of its switches back.

- **Status:** fixed
- **Found by:** a flaky test in `test/reconnection`
- **Symptom:** A restarted relay had 6 of 60 switches, and a switch of another relay was moved to it.
- **Cause:** The survivors planned [with outdated counts](../placement.md#a-failover-that-precedes-its-detection), and took the stopped replica for a new one.
- **Fix:** Only a replica whose deficit has lasted 3 s gets switches, and only one that has never had its share counts as new.
- **Cost:** An imbalance without a failure is corrected 3 s later.
- **Test:** `TestFailoverThatPrecedesItsDetectionCausesNoRedirect` and `TestReplicaThatStopsAfterAHandoverGetsOnlyDisplacedSwitches`.
