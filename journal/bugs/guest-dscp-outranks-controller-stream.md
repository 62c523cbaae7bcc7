# guest-dscp-outranks-controller-stream

A guest's DSCP gave its packets a higher priority in the host's qdisc than the controller stream had.

- **Status:** fixed
- **Found by:** an independent check of the packet path.
- **Symptom:** Two TCP flows marked AF42 on a full uplink with `pfifo_fast` kept another tenant's revocation pending for over 20 s, and left it 5 of 100 pings.
- **Cause:** The switch copied the DSCP with the control message `IP_TOS`, from which the kernel also derives the packet's priority.
- **Fix:** Guests' packets keep their DSCP, and always have priority 0. The stream, probes and connection entries have priority 6 and DSCP CS6, which no guest can use.
- **Cost:** Two system calls whenever a socket changes to another DSCP that implies a priority.
- **Test:** `TestDSCPDoesNotSelectThePriority`, `TestGuestThatExceedsTheUplinkDelaysNeitherChangesNorOtherTenants`.
