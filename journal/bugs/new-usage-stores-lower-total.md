# new-usage-stores-lower-total

Two voters with new usage stores answered a lower total while the third was stopped or slow.

- **Status:** fixed
- **Found by:** an [independent check](../independent-check-operators.md) of the operators' features.
- **Symptom:** A tenant's usage went from 100 to 0, and `usage tenants` omitted the tenant. After a restore, or the growth from one voter,
  that needed only a restart of the first voter, or a delay of 200 ms, before the others had fetched its records.
- **Cause:** An empty store counted toward the majority of a read. Two empty stores also completed their comparison with each other.
- **Fix:** A store is complete once it has compared itself with all other voters, or with complete stores that intersect every majority. The file
  `usage/COMPLETE` records that. A read needs the same of its responses. For one total, a store that has its floor counts as complete.
- **Cost:** With one of three voters stopped and another's store new, reads answer 503 until the first returns or is removed.
- **Test:** `TestVotersWithNewStoresGiveNoLowerTotal` read 0. `TestUnusedClusterAnswersUsageWithoutOneVoter` covers stores without records.
