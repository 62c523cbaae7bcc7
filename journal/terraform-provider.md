# The Terraform provider

## Problem

Tenants who keep their infrastructure as code had only policy files. Providers of similar networks have 300 to 500 lines for each resource, and
their users report the same few bugs: rules that are recreated, plans that never become empty, and an apply that succeeds before the change is in force.

## One resource for all kinds

| Option | Result |
| --- | --- |
| A model struct, a schema and four methods for each kind | Seven copies of waiting, importing, preconditions and normalization. A new API field is easily forgotten. |
| Generation from OpenAPI | Writes are transactions, not one route for each resource. |
| **A schema by reflection over the client's types, and a table of exceptions** | Chosen. A kind states only its operations. A test sets, changes and clears every writable field of the API through OpenTofu. |

The framework's defaults and plan modifiers were not enough. It marks computed attributes unknown before a modifier can restore an equivalent prior
value, so `protocol = "6"` would leave a plan with changes. The provider therefore builds the whole plan from the configuration and the state.

## References are ids

The first design used the API's names: `network = fabric_network.web.name`. A new CIDR replaces the network under the same name, so Terraform sees no change
in what refers to it. Deleting a network deletes its rules, so the new one would have had no deny rules until the next apply.
An id becomes unknown in that plan, which replaces or updates every dependent. The provider maps ids to names with one list request for each kind in a run.

A computed string is `""` instead of null. A peering that the peer has not accepted has no `peer_network_id`, and a null there would have removed
`remote_network_id` from an allow rule, which then admits everyone. An empty string is an error.

## Pending enforcement

| Option | Result |
| --- | --- |
| Always a warning | A pipeline reports success while a revoked rule still admits traffic. |
| Always an error | Terraform taints a resource whose creation fails, so one unreachable host would make the next apply delete ports. |
| **An error for updates and deletions, and a warning for creations** | Chosen. The state records the change either way. Later plans are empty, so each run also warns while the tenant has a pending change. |

## Large rule sets

The API commits thousands of rules at once, but the first apply of 5,000 had not finished after 8 minutes. A profile put 83% of the provider's time in `context.Value`:
framework 1.19 wraps its context once more for each attribute that it visits, and then looks up its logger. All times are from a shared, overloaded machine.

| Change | Result |
| --- | --- |
| Precomputed types for the nested attribute | No gain: 1.8 s for one plan of 1,000 rules, before and after. Removed. |
| No trace records unless `TF_LOG` is set | The first apply of 1,000 rules went from 17 s to 12 s. |
| `PlanResourceChange` without the framework, whose result was discarded anyway | The first apply of 3,000 rules went from 95 s to 19 s. |

The same defect remains in the framework's `NullifyWriteOnlyAttributes`, which follows each creation. The first apply takes 52 s for 6,000 rules, and 163 s for 10,000.
Avoiding it would mean giving up the framework.

## Lost responses

Each write has a random idempotency key, which the client repeats. A key derived from the resource would also survive a crash of Terraform, but a destroy and an
apply within 15 minutes would then replay the first creation and create nothing. Names are unique, so the worst case is an error that says what to import.
