# apply-ignores-signals-on-stdin

`apply -f -` ignored SIGINT and SIGTERM while it read.

- **Status:** fixed
- **Found by:** an independent check of the clients.
- **Symptom:** Only SIGKILL or the end of the input ended it.
- **Cause:** The signals cancel a context, which the read ignored.
- **Fix:** Files and standard input are opened and read on a goroutine, and the command returns when the context ends.
- **Cost:** None.
- **Test:** `TestSignalEndsReadOfStandardInput`: it hung.
