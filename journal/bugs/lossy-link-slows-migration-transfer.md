# lossy-link-slows-migration-transfer

On a lossy link, a migration's target got the connection entries far more slowly than a move's.

- **Status:** fixed
- **Found by:** an independent check of a lead, on the programs.
- **Symptom:** With 20% loss each way, the target had 12,672 of 30,000 entries after 90 s. A move took 26 s.
- **Cause:** After each timeout the sender offered format 2 again. A message then needed four consecutive packets, and the timeout doubled
  for the offer too.
- **Fix:** It offers again only once the timeout has reached its maximum. The same transfer took 22 s.
- **Cost:** A peer that is rolled back to 766c48d during a migration is noticed about 1.1 s later.
- **Test:** `TestLostMessageOfMigrationIsRepeated` (entries were missing).
