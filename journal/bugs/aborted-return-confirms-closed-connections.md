# aborted-return-confirms-closed-connections

An aborted migration back to a stopped former host made that host's outdated entries count as current.

- **Status:** fixed
- **Found by:** an independent check of the fix of close-before-pull-leaves-no-tombstone.
- **Symptom:** The former switch started within 2 s of the migration's begin, and 10 reset connections filled `concurrent_connections`.
- **Cause:** The begin renewed the 2 s within which an import is not late, although the pull from that host was still unanswered.
- **Fix:** If a migration begins during a pull from its target, that host's copies are late.
- **Cost:** In that case, idle connections do not count until their next segment.
- **Test:** `TestResetConnectionDoesNotReturnAfterAbortedMigrationToItsFormerHost` (the entry was `established`).
