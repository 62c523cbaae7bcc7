# token-file-read-ignores-signal

A command ignored SIGTERM while it read `--token-file /dev/stdin`.

- **Status:** fixed
- **Found by:** an independent check of the clients.
- **Symptom:** The process ran until the pipe was closed.
- **Cause:** A signal only cancels the context, which the read did not observe.
- **Fix:** `daemon.RunInterruptibly` covers `--token-file` and `--ca-file` of every program, input files, `backup verify` and a backup into a FIFO.
- **Cost:** None.
- **Test:** `TestSignalEndsReadOfCredentials`: the command did not return.
