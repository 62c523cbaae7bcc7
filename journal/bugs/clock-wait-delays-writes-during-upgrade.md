# clock-wait-delays-writes-during-upgrade

During an upgrade from 766c48d, every write through the first upgraded replica waited for 100 quorum reads. No release had this bug.

- **Status:** fixed
- **Found by:** one failure of `TestPreviousRelease` on an overloaded machine.
- **Symptom:** each request to that replica exceeded the lab's 3 s, for a minute. The cause was inferred from the code.
- **Cause:** the fix of clock-offset-ends-all-sessions waits for the peers' clocks, which 766c48d never reports. Each proposal waited
  anew, and its timeout counted only the sleeps between the quorum reads.
- **Fix:** one deadline for the process, 1 s after its first quorum.
- **Cost:** none.
- **Test:** `TestPeersWithoutClockSamplesDelayOnlyTheFirstProposal`, whose second proposal waited again without the shared deadline.
