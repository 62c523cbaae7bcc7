# old-bit-flip-discards-later-commits

One flipped bit in an old record made intact later commits unrecoverable.

- **Status:** fixed
- **Found by:** an independent check of the documented exceptions.
- **Symptom:** With the leader lost, the survivors had no quorum, and no backup had the last version.
- **Cause:** Any damaged record made the whole log unusable, and only a majority could replace it.
- **Fix:** A replica that no majority admits reads its log past the damage. If the end mark and a later entry prove
  where the log ends, it replaces the damaged part with its own or a peer's snapshot, and keeps its id, vote and later
  entries. That also repairs a damaged snapshot whose header is readable. Damage to the record with the last entry stays
  unrepairable, because it hides what was acknowledged, and so does damage to an entry that no survivor knows to be
  committed.
- **Cost:** A damaged replica reads its log every 4 s while it cannot join.
- **Test:** `TestDamageBeforeLaterCommitsIsRepairedWithoutQuorum`, which timed out without the fix.
  `TestRepairKeepsEveryAcknowledgedEntry`, `TestScanSkipsDamagedRecords` and `FuzzScan` cover the parts.
