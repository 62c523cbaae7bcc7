# enforcement-queries-bypass-read-share

Enforcement queries were charged a hundredth of their cost.

- **Status:** fixed
- **Found by:** an independent check of the state machine.
- **Symptom:** One tenant used a whole core with queries for a version of 21,000 networks.
- **Cause:** The charge and the bound on each acquisition of the state lock counted versions and hosts, but not the scope.
- **Fix:** Reads of requirements count their work. Each acquisition ends after 0.5 ms of it. `queryMeter` charges that work and
  passes it through the throttle, for all enforcement routes and the waits of commits.
- **Cost:** Expensive queries are delayed.
- **Test:** `TestEnforcementQueryIsChargedForItsScope` saw a charge of 30 µs.
