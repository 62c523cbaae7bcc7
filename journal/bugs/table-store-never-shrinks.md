# table-store-never-shrinks

The table store never shrank.

- **Status:** fixed
- **Found by:** an independent check of enforcement
- **Symptom:** It took 25 MiB for a table of 431 bytes.
- **Cause:** A ring of any excess size was reused.
- **Fix:** A ring that is a third larger than a new one is replaced, and a table that has shrunk that much starts a compaction.
- **Cost:** A compaction after each large deletion.
- **Test:** `TestFileShrinksWithTheTable`, whose file kept its size.
