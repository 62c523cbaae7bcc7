# allocation-takes-later-assigned-address

An allocation took an address that a later `port_update` of a new port assigned.

- **Status:** fixed
- **Found by:** an independent check of the state machine.
- **Symptom:** The transaction got 409.
- **Cause:** The scan of later operations knew only the networks of existing ports.
- **Fix:** From feature level 3 it remembers the network of each `port_create`, also for a name that is deleted and created again.
  Lower levels keep the 409.
- **Cost:** One map entry per created port.
- **Test:** `TestAllocationSkipsAnAddressThatALaterUpdateOfANewPortAssigns` was rejected.
