# Suspension

## Problem

An operator could stop an abusive guest only with `port disable`, which its tenant can undo.

## Options

| Question | Options | Choice |
| --- | --- | --- |
| On the wire | A new field of the entry, or the entry of a disabled port | The latter. A switch of 0.3.0 would ignore a new field and keep forwarding. Every path already tests `Disabled`, so the packet path did not change. |
| A tenant's suspension | Write a flag to each port, or keep it in the tenant | In the tenant. It covers ports that are created later, and resuming the tenant keeps the suspensions of single ports. |
| The reason in `trace` | From the switch, or from the state | From the state, because no switch can tell a suspended port from a disabled one. |

## What it costs

A switch's drop counters count a suspended port as disabled. Suspending a tenant compiles and sends an entry for each of its ports. For 64,000 ports the command
took 0.3 s, and resuming 0.4 s. Other changes wait for the applier meanwhile.

The lab's profile `suspensions` checks it with real switches, and a build that ignores a tenant's suspension fails that check.
