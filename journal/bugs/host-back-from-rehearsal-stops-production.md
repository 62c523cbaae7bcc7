# host-back-from-rehearsal-stops-production

A host that enrolled in production again after a rehearsal superseded production.

- **Status:** fixed
- **Found by:** an independent check of the operator's tools.
- **Symptom:** The start of its switch superseded all 3 replicas.
- **Cause:** Both clusters give the host the same `tablestore.Owner`, so its table and witness outlived the enrollment.
- **Fix:** The enrollment's response has its version. `enroll` saves nothing if the version mark in the credentials directory is
  later. Without that mark, or with a replica of an earlier release, the documented rule applies: a reconciled switch supersedes former replicas.
- **Cost:** The refusal follows the commit, so it uses up the token. The operator must delete the mark as well as the state directory.
- **Test:** `TestHostDoesNotEnrollInAClusterBehindItsTable`. The bug's script stops at the refusal; a variant that follows the message's advice passes.

## Without the mark

Supersession is then the promised behavior. Production cannot tell the rehearsal from a real restore, after which it would be a former cluster
that accepted an enrollment by mistake and must stop. It loses no change and gives no wrong answer, and
[Recovery](../../docs/recovery.md#restore) tells the operator to erase both directories first.
