# Leads in consensus and restore

Each lead from reading the code, with the file in `bugs/` that settles it.

| Lead | Settled by |
| --- | --- |
| A holder that is `joining`, `stopped` or reading its disk gives no evidence | `storage-failed-holder-gives-no-evidence` |
| A refused release supersedes the former replicas | `rehearsal-release-stops-production` |
| A paused switch escapes the release's port check | `paused-switch-skips-release-check` |
| A second restore after one on a fast clock is superseded | `restore-after-fast-clock-reuses-versions`, `newer-backup-restores-to-lower-epoch` |
| The link prober's timeout aborts progress | `snapshot-transfer-livelock`, `backlog-lowers-link-rank` |
| The peers' dial timeout aborts progress | `slow-peer-dial-never-completes`, `slow-peer-handshake-never-completes` |
| A replacement inherits what is known of its predecessor | `removed-replica-displaces-its-replacement` |
| Leadership goes to a voter that is only reachable | `leadership-transferred-to-paused-follower` |
| A delayed or retried removal removes a replacement of the same name | Reproduced: `delayed-removal-removes-replacement` |
| A refused `restore_release` lists ports without checking its token again | Reproduced: `refused-release-lists-ports-to-revoked-token` |
| The fixed status timeout lets `join` replace a running replica | Reproduced: `join-replaces-slow-replica` |
| `isEchoOverdue` ignores a backlog | Reproduced: `backlog-lowers-link-rank` |
| `selectSuccessor` ignores the link ranks | Reproduced: `successor-ignores-link-rank` |
| The quorum check of the status and a leadership transfer have fixed timeouts | Reproduced: `fixed-timeouts-abort-slow-commits` |
| Link ranks flap under random loss | In one idle run of 100 s each, no leader resigned for its rank at 3% or 10% loss, and one did at 20%. For silence, 0, 5 and 5 did. Long round trips were not run. |
| A delayed `POST /v1/replicas` registers a removed name again | Reproduced: `delayed-join-registers-removed-replica` |
