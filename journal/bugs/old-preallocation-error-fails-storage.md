# old-preallocation-error-fails-storage

An old ENOSPC failed a replica whose disk had space again.

- **Status:** fixed
- **Found by:** an independent check of earlier leads.
- **Symptom:** A disk was nearly full at the start of a segment. 16 MiB later the replica became `storage_failed` with
  200 MiB free.
- **Cause:** etcd's log preallocates the next segment once, and returns a failure only when it needs that segment.
- **Fix:** Near a segment's end, the log reopens the library's writer if the next segment is not allocated and the file
  system has space for it.
- **Cost:** That one write also reads the segment again.
- **Test:** `TestFailedPreallocationIsRepeated`. Without the fix, the append that ended the segment returned the old
  error.
