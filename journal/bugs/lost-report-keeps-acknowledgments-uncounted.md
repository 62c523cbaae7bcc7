# lost-report-keeps-acknowledgments-uncounted

A restarted replica counted no acknowledgment if its link from another follower lost large packets.

- **Status:** fixed
- **Found by:** an independent check of the core.
- **Symptom:** Changes stayed `applying` on all of its switches.
- **Cause:** It waited without a limit for the complete report of every responsive replica.
- **Fix:** Ten seconds after it has the report of the leader or of a majority, the other replicas count as unreachable.
- **Cost:** Changes stay pending for those 10 s. An unclosed stream that only such a replica knows is missed, as for an unreachable one.
- **Test:** `TestAcknowledgmentsCountWithoutTheReportOfAResponsiveMinority`, which failed without the fix.
