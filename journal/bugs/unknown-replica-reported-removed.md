# unknown-replica-reported-removed

`replica remove TYPO` printed "removed" after a proxy's 503.

- **Status:** fixed
- **Found by:** an independent check of earlier leads.
- **Symptom:** Exit code 0.
- **Cause:** Any 404 after an unknown outcome counted as success.
- **Fix:** It does so only if the name was a member before the first attempt.
- **Cost:** One more request.
- **Test:** `TestRemovalOfUnknownReplicaFailsAfterProxyError`: no error.
