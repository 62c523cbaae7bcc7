# Rotating the CA

## Problem

A backup or a replica's disk holds the CA's key, and only a new cluster could replace it. [The design](../docs/development/authority.md) has the phases.

## Options

| Question | Options | Choice |
| --- | --- | --- |
| How replicas get the new key | The log, a side channel, or the operator's copy on each | The log. Crashes, leader changes, joins and backups then need no new protocol. The key is in snapshots, which lie beside `ca-key.pem`. |
| How hosts get their certificates | By reconnecting, or on their streams | On their streams. Reconnecting a region twice would delay changes. |
| When the API's certificate changes | At `reissue`, or at `retire` | At `retire`, so that a host that was cut off can still connect and catch up. |
| The tunnel's tag and the devices' owner | Change them in phases, or keep them | Keep them. They are identifiers and not secrets, and a change would need two tags on the packet path. Every later CA writes the first one's key identifier. |
| The secret of commit proofs | Keep it, or replace it | Replace it. The old key derives it, and a forged proof can block an election. |

## Measurements

`SCALE=0.25 scripts/benchmark-enforcement bin OUTPUT_DIRECTORY 1 ca-rotation+45s` rotates under `reference`: 500 real switches, 75 changes/s and
25,000 packets/s. Each row is one run on 16 CPUs, with at most 0.2% steal. Neither has a failed change or a violation of the lab's checks.

| Variant | From `prepare` to the last acknowledgment (s) | Enforcement p50/p99/max (ms) |
| --- | --- | --- |
| No relays | 14 | 2.4/10/53 |
| `+relays=3` | 14 | 6.0/49/124 |

No run rotated a region with connected hosts. At 250 hosts a second, a replica with 10,000 hosts needs at least 40 s for each of the last two steps.

## What it costs

Until the retirement, the holder of the old key can pose as a replica and read the new key. A rotation therefore ends the use of a key that has leaked,
and does not expel an attacker who is active on the replicas' network meanwhile. The lab's emulated hosts do not follow a rotation.
