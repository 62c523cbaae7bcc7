# exact-clone-acknowledges-for-original

A clone of a host's block device or memory acknowledges for an original that never dials. This is the remainder of
`clone-acknowledges-for-cut-off-host` that no evidence can close.

- **Status:** limit
- **Remains:** A clone of a host's whole disk or memory, at the same address, acknowledges for a cut-off original until both reach replicas at overlapping times. One at another address is awaited only once it dials after the original has acknowledged a later version.
- **Found by:** an independent check of the documented exceptions.
- **Symptom:** A revocation reads as enforced while the original delivers revoked packets.
- **Cause:** The clone has every secret, file identity and counter of the original.
- **Narrowed by:** `memory-clone-is-never-detected`.
- **Test:** `TestKnownBugExactCloneAcknowledgesForOriginal`, an expected failure. Its clone has the original's credentials
  directory. No test copies a real process's memory. `TestKnownBugCloneAtAnotherAddressIsNotAwaited` is an expected failure too.

## Proof

1. A host is cloned. The original is cut off and keeps running, and the clone takes its address.
2. The host is moved in the same way, and the original is switched off. With its memory that is a live migration, and without it a reboot.

The replicas and the clone get the same messages in both. In 2 the clone is the host's only switch, and its acknowledgment must
count. So it counts in 1. The original sees an ordinary partition, in which it must keep forwarding.

A clone at another address that never dials leaves no evidence either. One that dials with the last acknowledged table sends the same
message as the host itself with a mistyped address. Not awaiting it then is a choice: a verdict would keep all tenants' versions pending until an operator acts.

## The schedules' excuse

There is none. The schedules copy files and not blocks, so `cloned_host` was removed, and a leak or a drop of the original is a violation.
The clone itself is excused like any machine that counts as stopped, from the enrollment or restore that ends its verdict until it dials.

## Options rejected

By reasoning; none was built.

| Option | Why not |
| --- | --- |
| Keep a host pending after every unclosed stream | Each power loss would need an operator. A clone of the memory even continues the stream. |
| Bind the enrollment to the DMI UUID or a TPM | It tells two physical machines apart, but a VM's clone can have both, and a replaced mainboard becomes a duplicate. |
| Tables expire without a replica | A cut-off switch must never flush its table. |
