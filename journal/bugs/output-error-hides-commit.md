# output-error-hides-commit

A committed write whose output failed exited with only the write error.

- **Status:** fixed
- **Found by:** an independent check of earlier leads.
- **Symptom:** Exit code 1 looked like a rejection.
- **Cause:** The error of the final flush was returned as it was.
- **Fix:** It names the committed version, token or removal.
- **Cost:** None.
- **Test:** `TestOutputErrorNamesTheCommit`: only the pipe's error.
