# unbind-during-migration-loses-connections

An unbind that ended a migration discarded the entries after 30 s.

- **Status:** fixed
- **Found by:** an independent check of the packet path.
- **Symptom:** The port's next host found none.
- **Cause:** Each of the two hosts assumed that the other had kept the port.
- **Fix:** A host releases entries once the port has left and the host that pulled them, or to which the table binds it, has acknowledged
  all. Otherwise it releases them after 15 minutes.
- **Cost:** A port that stays unbound for over 15 minutes loses its entries even if it returns to the same host.
- **Test:** `TestUnbindDuringMigrationKeepsEntriesUntilPullTimeout` (no entries arrived).
