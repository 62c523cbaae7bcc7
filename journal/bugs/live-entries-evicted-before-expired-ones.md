# live-entries-evicted-before-expired-ones

Live connections were evicted while most of the table had expired.

- **Status:** fixed
- **Found by:** an independent check of earlier leads.
- **Symptom:** Each new flow cost the largest tenant an established one.
- **Cause:** An insertion checked only four records for expiry before it evicted.
- **Fix:** A full table first removes expired entries of any port, and a full port its own.
- **Cost:** One visit of each port per second while the table is full of live entries.
- **Test:** `TestExpiredEntriesGoBeforeLiveOnes` (live entries were gone).
