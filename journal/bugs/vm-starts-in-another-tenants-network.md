# vm-starts-in-another-tenants-network

Every cluster gave its first port the same id, and so the same device name and default MAC.

- **Status:** fixed
- **Found by:** an independent check with real guests.
- **Symptom:** A new cluster was built on the same hosts, with other tenants. A VM with its former domain XML got another tenant's address, and accepted
  that tenant's SSH connection.
- **Cause:** Ids started at 1. The switch deletes the devices of another cluster, but then creates new ones with the same names. Every other stored
  id had the same defect: `expected_id` in a script, and `remote_network` in a policy file.
- **Fix:** `init` starts the counter at a random value between 2^40 and 2^48. The raise to level 4 advances an existing cluster's counter in the same way, with its version
  hash as the seed. Two clusters that each use 10 million ids share one with a probability of 7e-8. The range is below a restore's ids, which
  are microseconds of the clock. No switch changes, and existing ports keep their names.
- **Rejected by reasoning:** The cluster id in the device name has no room beside a 52-bit id, changes the documented formula, and leaves the MAC and the other ids.
  The clock as the start repeats on machines without one.
- **Cost:** An id takes 7 bytes in a table entry, instead of 1 to 4, as it already did after a restore.
- **Limit:** Ports from before level 4 can still equal those of another cluster of an earlier release.
- **Test:** `TestRebuiltClusterReusesNoDeviceNameOrMAC` and `TestRaiseToLevel4KeepsIDsAndGivesNewPortsUniqueOnes`.
