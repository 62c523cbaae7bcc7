# former-machine-unbinds-successors-ports

A replaced machine could unbind the ports of the spare that runs as its host.

- **Status:** fixed
- **Found by:** an [independent check](../independent-check-operators.md) of the operators' features.
- **Symptom:** After `host update --former-machine-stopped` or another enrollment, the former certificate's token still committed `port_unbind`.
  That needs no attacker. When the former machine boots, `fabric-libvirt.service` releases the ports of its stopped domains, which then run on the spare.
- **Cause:** A host token named only the host's id, which both machines share. Unlike a switch's stream, it is not tied to the tunnel address.
- **Fix:** A host's certificate has the version of its enrollment, and the API refuses one below that of the host's record. A renewal takes the record's version,
  because only a stream from the registered address gets one. A certificate without a version, from 0.3.0 or earlier, stays valid.
- **Cost:** After a change of address, the hook works only once the host has enrolled again, as the manual already requires.
- **Test:** `TestFormerMachineOfAHostCannotUnbindItsPorts`
