# drops-reveal-former-peers-ports

After a peering ended, a port's status told its tenant which ports the other tenant had.

- **Status:** fixed
- **Found by:** an [independent check](../independent-check-operators.md) of the operators' features.
- **Symptom:** One packet to a peer's denying port and two to an unused address were `not_accepted=3`. After the tenant had deleted the peering, they were
  `ingress_denied=1` and `no_destination=2`. With a different power of two for each address, one peering revealed many.
- **Cause:** The replica merged the reasons only while the peering existed, but the counts outlive it.
- **Fix:** The switch remembers whether the network had another tenant's peer at any drop of the port. That is one flag for all reasons, because a flag for each would reveal the reason.
- **Cost:** A lookup of the network's peers at a port's first drop after each change of the table. The tenant sees `not_accepted` until the port moves or its switch restarts.
- **Test:** `TestTenantsCountsRevealNoPortOfAPeer`
