# stopped-domain-leaves-guest-data

A port served the user data of a domain that had stopped, or that no longer had the port.

- **Status:** fixed
- **Found by:** an independent check with libvirt under systemd.
- **Symptom:** After an interface was removed from a domain with `virsh autostart`, its port stayed bound, with the former user data, until the domain was undefined.
  The data also outlasted a stop and `virsh undefine` while the controller was down.
- **Cause:** The data was deleted only with the binding, and nothing compared a domain's records with its ports.
- **Fix:** Each stop deletes the data. A start marks the records of the ports that the domain no longer has, which the watcher then releases.
- **Cost:** A start reads the host's records, as a stop does.
- **Test:** `TestStoppedDomainLeavesNoDataOnItsBoundPort`, `TestPortThatAnAutostartDomainNoLongerHasIsReleased`.
