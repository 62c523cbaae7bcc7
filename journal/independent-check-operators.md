# Independent check of the operators' features

Access, suspension, revert, the CA's rotation, usage and the Terraform provider were read against [the guarantees](../docs/guarantees.md) and the manual, and then
tried through the API, `fabricctl` and OpenTofu. The cluster was `fabric-lab up` with three voters, one relay and four real switches with synthetic ports, on a
busy machine. No time bound was measured.

## Found

| Bug | How | Status |
| --- | --- | --- |
| [new-usage-stores-lower-total](bugs/new-usage-stores-lower-total.md) | Reading: the majority of a read ignored whether a store was new. | Fixed |
| [usage-total-overflows](bugs/usage-total-overflows.md) | Reading, then a protocol test | Fixed |
| [former-machine-unbinds-successors-ports](bugs/former-machine-unbinds-successors-ports.md) | The manual said that a former certificate stays valid. The watcher's release after a reboot makes that an outage. The API's part was tested, and the watcher's only read. | Fixed |
| [drops-reveal-former-peers-ports](bugs/drops-reveal-former-peers-ports.md) | Packets to a peer, then the peering's deletion | Fixed |
| [host-reports-usage-of-any-tenant](bugs/host-reports-usage-of-any-tenant.md) | A protocol test | Open |

Three sentences of the manual were wrong: an orchestrator can change a port's limits too, a relay's stale backup has no usage, and a revert
omits a deleted port only if it was suspended at the target version.

## Held

| Area | Tried |
| --- | --- |
| Roles | Every route of the OpenAPI document but the watch, as an orchestrator, a tenant, a read-only tenant and a host. Token, enrollment, gateway, CA and resume operations as an orchestrator. |
| Hosts | Binding without a grant, to another host, or a bound port. A migration without an offer, with a used one, and begun and completed in one transaction. A fenced, a draining and a decommissioned host, and a new host of the same name. |
| Leaks | The history, each version's values, each earlier policy, eight searches, status, usage and rule hits had no other tenant's name or CIDR and no host for a tenant, and no token or key for an orchestrator. No log had a key after two rotations. |
| Suspension | As a tenant and an orchestrator: deleting the port or tenant, changing its addresses, giving them to another port or a virtual IP, moving or releasing its public IP, a transaction of 3,001 operations, a policy file and a revert. No packet passed in either direction, also during a migration, and for a suspended tenant's new ports. |
| Revert | After `tofu destroy`, a revert restored the export of the manual's web shop exactly. A peering that the other tenant had ended stayed deleted, also for an administrator, and also when a new network of the same name requested it. |
| Rotation | Steps out of order, an unusable CA, and two rotations in a row. A relay and a host joined in `prepared`, a voter and a host in `reissued`, and a relay was killed. Afterwards old certificates failed on ports 7444 and 7445, old host tokens got 401, and a cluster restored with the old key could not supersede the running one. |
| A host that was cut off | It was stopped with SIGSTOP throughout and abandoned. It forwarded again on SIGCONT, and returned with its id by enrolling. A backup from before the rotation was restored with `--authority-directory` and released. |
| Usage | After the fixes, 12 kills of a voter, 6 of them with its store erased, and 12 port moves: 99 reads never decreased or exceeded the delivered bytes, and the last was equal to them. A port and a tenant that were created again started at 0. |
| Terraform | The web shop, with more and fewer ports, replaced networks, other targets, removed attributes, other spellings, an invalid CIDR and a suspended port. Each plan after a successful apply was empty. |

`TestResponsesDependOnlyOnTheTenant` now also draws searches, earlier policies, usage, port status, rule hits, labels, grants and suspensions. It passed with 100 seeds.
It sends no packet, so its counts are 0.

## Not tried

Outside traffic, routes and virtual IPs of a suspended port were only read in the code. So were the libvirt hook, and commit proofs across a rotation.
Terraform's import, drift and lost responses were left to its own tests.
