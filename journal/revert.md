# Reverting a tenant

## Options

| Question | Options | Choice |
| --- | --- | --- |
| Who plans | A new operation in the applier, or the client | The client. Replicas keep different lengths of [history](history-on-disk.md), so an operation that read it would not be deterministic. A plan is an ordinary transaction, with the usual roles, quotas and limits. |
| The old policy | Stored exports, or the current policy with the old values applied backward | The latter. It stores nothing new, and its cost grows with the tenant's size and its changes since the target. |
| The difference | Inverse operations, or the planner of `apply` | The planner. Inverse operations would recreate what was later deleted again, and could not omit a port's move. |
| Matching | By id, or by name | By name, as in a policy file. A resource that is created again never gets its former id. |
| Large versions | Values of at most 4 MiB | 16 MiB from level 4, read in pages. A revert across a larger version is refused. |

The target policy is adjusted before planning, so that ports stay and peerings need consent. Each adjustment is a line of the output.

## Verification

`TestRevertOfRandomHistoryRestoresTheExportOrListsTheDifference` reverts seeded random histories, and compares the result with the export of that version.
