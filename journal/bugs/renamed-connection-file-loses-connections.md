# renamed-connection-file-loses-connections

A connection file that was renamed, or truncated and extended, went unnoticed.

- **Status:** fixed
- **Found by:** an independent check of the packet path.
- **Symptom:** `/readyz` passed, and the next restart lost all connections.
- **Cause:** The periodic check tested only the link count and the size.
- **Fix:** It also compares the path with the open file, and reads the file's header.
- **Cost:** Two system calls a second.
- **Test:** `TestRenamedOrOverwrittenFileIsReplaced` failed without the fix.
