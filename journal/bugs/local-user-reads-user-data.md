# local-user-reads-user-data

Any user of a libvirt host can read the user data of its domains.

- **Status:** open
- **Found by:** an independent check with Debian's libvirt 9.0 under systemd.
- **Symptom:** The user `nobody` printed a guest's user data with `virsh --readonly dumpxml`. It could read none of the fabric's files.
- **Cause:** The data is in the domain's `<metadata>`, and libvirt by default grants every local user the polkit action `org.libvirt.unix.monitor`.
- **Workaround:** A [polkit rule](../../docs/libvirt.md#the-domains-xml) that denies that action. With it, the same command was refused.
  The package does not install it, because it would also lock out the host's monitoring agents.
- **Fix:** None yet. The XML is what carries the data through a migration. It would have to be encrypted with a key that the grantees share.
- **Test:** `TestKnownBugUserDataIsInTheDomainsXML`.
