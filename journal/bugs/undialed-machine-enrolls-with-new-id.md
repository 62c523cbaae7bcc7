# undialed-machine-enrolls-with-new-id

A machine that enrolled again during a restore's hold, before it had dialed, got a new id.

- **Status:** limit
- **Remains:** A machine that a restore forgot, that has lost its credentials and that no reachable table names, gets a new id if it enrolls during the hold, and forwards nothing until the release.
- **Found by:** an independent check of the operator's tools.
- **Symptom:** It discarded its table, and forwarded nothing until the release.
- **Cause:** A former id is resumed only from a verdict, which only a dial or `restore-status` committed.
- **Fix:** During a hold, an enrollment first commits that verdict. `enroll` signs its request with the former certificate, which may have expired.
  The signature is a second PEM block of `signing_request`, which earlier replicas ignore. Without it, the verdicts come from the other
  switches' tables. A machine that has lost its credentials and is in no table has no evidence of an id, and is a new host.
- **Cost:** An enrollment without that signature takes as long as `restore-status`.
- **Test:** `TestUndialedMachineKeepsItsID`, which got a new id without the fix, and `FuzzIdentityProofNeedsTheKeyOfACertificateOfTheCluster`.
  `TestKnownBugUndialedMachineWithoutCredentialsGetsANewID`, an expected failure, shows what remains.
- **Failed attempt:** In a prototype, `enroll` sent the id in the table store's header, and the replica committed the verdict from it. The machine
  kept id 9 and forwarded. But a request with another name and address that claimed id 9 got it too, and the real machine, although it had its
  certificate, then got a new id. That lets the caller choose a certificate's identity, so the prototype was dropped.
- **Second failed attempt:** The switch saved a signature of its tunnel address in its state directory, and `enroll` sent it if the credentials were lost.
  The machine kept its id. But in an independent check, so did one that was decommissioned after the backup, and it delivered 20 of 20 packets
  between deleted ports, instead of 0. That is worse, so the change was reverted.

## Why the rest has no fix in the enrollment

Take two executions. In one, the forgotten machine enrolls without its credentials. In the other it is down with its credentials intact, and another
holder of a join token sends the same request. That holder can: ids are small integers, the store has checksums but no key, and its witness
names no host. Neither the backup nor a reachable table names the machine, so the replicas get equal inputs. If they resume the id in the first
execution, they give it away in the second.

The switch cannot keep its table under the new id either: a decommissioned machine that enrolls as a new host has such a table too, and must discard it.
A fix needs new evidence, such as an administrator who names the id.
