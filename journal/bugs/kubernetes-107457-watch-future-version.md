# kubernetes-107457-watch-future-version

A watch that resumed after a version that does not exist skipped events silently.

- **Status:** fixed
- **Found by:** a scenario from Kubernetes' issue 107457.
- **Symptom:** After the cluster was created again, a running watch missed 31 of 40 changes.
- **Cause:** Any `after` was accepted.
- **Fix:** A watch and the history answer 404 for an `after` above the version that a quorum confirms.
- **Cost:** A watch cannot start at a future version.
- **Test:** `TestVersionThatWasNeverCommittedIsNotFound` got 200.
