# preparation-survives-level-raise

A large transaction that overlapped the raise to feature level 3 kept its result of level 2.

- **Status:** fixed
- **Found by:** an independent check of the API's fixes.
- **Symptom:** Replicas diverged, and a replay of the log renumbered versions.
- **Cause:** A preparation did not record its level. While level 2 was the highest, no raise could follow one.
- **Fix:** Another level outdates it.
- **Cost:** None.
- **Test:** `TestRaiseOfTheFeatureLevelOutdatesAPreparation` found the preparation valid.
