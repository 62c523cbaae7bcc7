# leadership-transferred-to-hung-disk

A stopping leader could choose a successor whose disk hung.

- **Status:** fixed
- **Found by:** an independent check of consensus.
- **Symptom:** Writes stopped for 0.65 s instead of 0.02 s.
- **Cause:** Idle followers were judged by heartbeats, which wait for no disk.
- **Fix:** The leader appends an empty entry, and waits up to 1 s until its choice has stored it. It then takes the best
  voter that has. A first version kept its choice if that was the only voter with the highest link rank. A replica whose write is
  overdue also reports the lowest rank, so that the successor does not resign for it.
- **Cost:** A transfer takes one more write, or 1 s more if the voters with the highest link rank do not store the entry.
- **Test:** `TestFollowerWhoseDiskHangsIsNoSuccessor`. `TestBestLinkedFollowerWhoseDiskHangsIsNoSuccessor` and
  `TestVoterWhoseDiskHangsOutranksNobody` failed with the first version.
