# fenced-machine-enrolls-unfenced

The fence of an unregistered machine committed, but the machine then enrolled unfenced.

- **Status:** fixed
- **Found by:** an independent check of the operator's tools, as a lead.
- **Symptom:** The new host had no fence.
- **Cause:** The operation stored nothing, because no table accepts packets of an unregistered machine.
- **Fix:** From feature level 3 the fence is stored, and a new host with the machine's name or tunnel address inherits it.
  `host_unfence` removes it. It is no field of the verdict, whose value is the key of its age.
- **Cost:** A new field in snapshots of level 3. Level 2 keeps its result.
- **Test:** `TestFencedUnregisteredMachineEnrollsFenced` failed without the fix.
