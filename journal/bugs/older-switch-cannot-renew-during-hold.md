# older-switch-cannot-renew-during-hold

A switch of a8ef4fa did not renew its certificate while upgraded replicas held a restore.

- **Status:** fixed
- **Found by:** an independent check of the operator's tools.
- **Symptom:** It was `rejected` after a long hold.
- **Cause:** It requests a certificate only on a stream that has sent a delta.
- **Fix:** Once its certificate is due, a held switch of an earlier release gets one delta that changes nothing. Its acknowledgment is ignored. An `unregistered`
  machine still gets no certificate, because it may have been replaced.
- **Cost:** From that delta on, the older switch's `/readyz` can pass during the hold.
- **Test:** `TestHeldSwitchOfAnEarlierReleaseCanRenew`, which got no delta without the fix.
