# transient-read-error-deletes-table-store

One failed read at the start deleted an intact table store.

- **Status:** fixed
- **Found by:** an independent check of the operator's tools
- **Symptom:** A cut-off switch then forwarded nothing, also after another restart.
- **Cause:** Every error counted as damage.
- **Fix:** A failed system call is repeated for a second, and the file is then kept for the next start.
- **Cost:** A start with an unreadable store takes a second longer.
- **Test:** `TestUnreadableFileIsKept`, whose file was deleted.
