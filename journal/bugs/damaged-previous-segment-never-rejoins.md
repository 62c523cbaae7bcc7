# damaged-previous-segment-never-rejoins

Bytes after the previous log segment left a replica `storage_failed` instead of rejoining.

- **Status:** fixed
- **Found by:** an independent check of earlier leads.
- **Symptom:** Every retry failed with "unexpected EOF".
- **Cause:** Recovery accepted the bytes as a torn write. The library then refused them, and its error counted as an I/O
  failure.
- **Fix:** One rule classifies all errors of the library's decoder: a failed system call is an I/O failure, and anything
  else is `ErrCorrupt`. That also covers a few appended zeros, which a check for nonzero bytes would miss.
- **Cost:** None.
- **Test:** `TestBytesAfterPreviousSegmentAreCorruption`. Without the fix, the error was not `ErrCorrupt`.
