# removal-ignores-one-way-firewall

A removal left two voters of which only one could dial the other, or which exchanged no large packets.

- **Status:** fixed
- **Found by:** an independent check of consensus.
- **Symptom:** Nothing committed after the confirmed removal.
- **Cause:** The check used only the candidate's own calls, which are small.
- **Fix:** A pair counts only if each voter can call the other and receives its large packets.
- **Cost:** A refusal for lost large packets takes 3 s.
- **Test:** `TestRemovalMustLeaveVotersThatExchangeLargePackets`, whose fault only one voter notices.
