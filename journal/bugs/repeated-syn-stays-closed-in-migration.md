# repeated-syn-stays-closed-in-migration

A connection that a repeated SYN opened during a migration, after a reset had refused the first, was tracked as closed.

- **Status:** fixed
- **Found by:** an independent check of the packet path.
- **Symptom:** It was lost after 120 idle seconds.
- **Cause:** Both attempts have the same sequence number, and a closed copy outranked every other.
- **Fix:** A reset does not mark an entry as replied. A closed, unreplied copy outranks only its SYN, and leaves no tombstone.
- **Cost:** None. A switch of an earlier release still sends such a copy as replied.
- **Test:** `TestRefusedSYNThatIsRepeatedOpensAConnectionDuringAMigration` lost the connection in all four cases.
