# What feature level 4 freezes

## Problem

A log entry must replay with the result that it first had. Levels 1 to 3 froze more than they needed:

| Frozen | Why it was a result |
| --- | --- |
| The text of every rejection | Its length decided when idempotency keys and sessions were evicted. |
| 356 lines of cost estimates, with a span of 2,048 hosts | `Apply` ran the proposer's budget again for a tenant's batch. |
| Checks of input that need no state | They ran inside `Apply`, so each new one needed a level. |

Serving three levels also took 101 branches in 52 files.

## Levels 1 and 2 are only replayed

| Option | Result |
| --- | --- |
| Convert each data directory offline | Unsafe. A stopped replica does not know which entries at the end of its log are committed. |
| Require an upgrade through 0.3.0 | Old data would no longer open. |
| A frozen copy of the state machine | About 9,000 lines to remove 721. |
| **Replay, then raise** | The branches remain only in `intent`, where the traces pin them. |

The leader proposes the raise to 3 once every member reports this release. A majority would be enough for safety, because an older replica stops
on the raise. But a log of those releases can hide a lost commit (`earlier-release-log-loses-commit`), so all replicas should have started. Waiting
for 0.4.0 and not for 0.3.0 keeps one upgraded replica from raising a running cluster whose switches are older.

A snapshot follows every raise, so that a later release needs the replay of a level only for data that stopped at it.

## Texts

A stored rejection has a fixed weight, which is stored with it. So the raise rewrites nothing. Weighing all stored results again at the raise would
copy up to a million of them on the applier. The first version made the weight hold the longest message, so 80 MiB held 87,000 rejections, where they had held
79,000 to 437,000. That was a wrong trade: in an earlier bug's scenario, four tenants within their rate limits got 429 for their 210,000 invalid requests.
Now the weight allows 291,000, and a third of the 80 MiB is a pool for long texts. A text is no result, so the store may shorten it when the pool is full.

## Estimates

The proposer estimates a batch on an earlier state, which a tenant can enlarge through another replica. So `Apply` needs some bound.

| Option | Defect |
| --- | --- |
| Log the version of the estimate, and refuse the batch if the tenant has changed | A busy tenant always has. |
| Log a bound on the tenant's size | With 1,000 operations the slack is 16 records. Rules also move between networks without growth. |
| Stop at a count of `Work` | It depends on caches and preparations, so replicas would diverge. |
| **Count executed writes, and log the limit** | Four weights are frozen (`counted_cost.go`). One transaction can exceed the limit. |

The count needs no prediction of earlier transactions in the batch, which was most of the estimator, and covers a new kind without a line. The limit is
in the entry, so any release can change it or turn it off.

## Checks of input

`Apply` keeps the checks without which it cannot build a record: syntax, names and ranges. The others, which level 1 never had, run in `Command.Encode`.
The entry's format decides, not the level: a replica of 0.3.0 proposes unchecked input, and its entry can follow the raise.

A refused transaction with a key is logged as a refusal without its operations. That keeps "a retry returns the first result", lets the retry of a request
that an earlier release accepted reach its version, and ends `duplicate-of-refused-request-commits`.
