# untagged-switch-reaches-new-cluster

A switch of the first release that still runs for a former cluster can reach the ports of a new one.

- **Status:** open
- **Remains:** If a host enrolls in a new cluster while its switch of release 766c48d keeps running, its former guests can send as the new cluster's ports on that host, where both ends have the same ids and addresses as before.
- **Found by:** an independent check of the manual's caveats.
- **Symptom:** The receiver accepts a tunnel packet without a cluster tag.
- **Cause:** 766c48d sends no tag and no privileged source port. A receiver requires such a port only once the host's new switch has connected.
- **Why it is open:** The packet equals one from a 766c48d switch of the same cluster, which must keep its traffic if it misses a raise of the
  feature level. So dropping untagged packets from level 2 or 3 would break fail-static forwarding. A cluster that never had level 1 could
  drop them, but neither its state nor a table records that. Adding it was not tried.
- **Test:** `TestUntaggedPacketOfFormerClusterIsDropped`, an expected failure.
