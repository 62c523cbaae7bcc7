# Policy files that survive a rename, a copy and a concurrent apply

## Problem

An export named remote networks by id, so a renamed copy denied nothing. Tenants were planned one after another, so two
files with one peering failed. Preconditions covered only the resources that a plan touched, so two `apply --prune` commands
left the rules of both.

## Decisions

- **Names.** The CLI resolves existing networks to ids, which works at feature level 1. A network that the same transaction
  creates has no id yet. Two transactions would leave a window without the deny rule, so `rule_put` got `remote_network_name`.
- **A network that is gone** has no name. Exporting its id could match another network in a new cluster, and omitting the field
  would match everything. The export says `unreachable ID`, which keeps an existing rule and never creates one.
- **Order.** Each kind is planned for all tenants before the next kind.
- **Pruning** has a precondition on the tenant's version. Always failing would break a rules-only file while an orchestrator
  creates ports. Always planning again would undo the other change silently. So it retries only if the difference is
  unchanged. A tenant that changes more often than one plan takes can still exhaust `--timeout`; a version per kind would fix that.
- **`expected_version`** made every export fail on an empty cluster. It now stops a creation only if the history shows that the
  version was this tenant's.
- **The tag `!`.** yaml.v3 drops it without a trace in the node. Finding it by line and column would repeat the library's rules for
  line breaks and anchors. A file that has `!` before whitespace is parsed once more with a named tag in its place.
- **JSON** was rewritten to YAML, escape by escape, which missed surrogate pairs. JSON tokens now become nodes directly.

## What the tests found

- The round-trip property test found that exports ordered peerings by their initiator, which a copy does not keep, and that pruning
  refused a request whose target network does not exist.
- The first system test of concurrent pruning passed on 766c48d. Both commands deleted the previous round's rule, and conflicted on
  that. It now starts each round without rules.

## Cost

Median of 5 alternating runs against one cluster, in ms of CPU time, on an 8-core machine with a load average of 25.
The large tenant has 20,000 ports and 5,000 rules.

| Command | 766c48d | Now |
| --- | --- | --- |
| `export`, 2 ports | 14 | 17 |
| `export`, large | 371 | 394 |
| `apply` without changes, large, YAML | 1,152 | 1,252 |
| `apply` without changes, large, JSON | 1,243 | 864 |
