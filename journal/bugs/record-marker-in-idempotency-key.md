# record-marker-in-idempotency-key

A marker inside a tenant's request made a torn last record look corrupt on every replica.

- **Status:** fixed
- **Found by:** an independent check of consensus.
- **Symptom:** After the disks had filled up during such a record, all replicas stayed `joining` for good.
- **Cause:** Recovery took any start marker for a later record, and any end marker for the record's end. Keys and
  compressed bodies can contain both.
- **Fix:** A later record counts only with the segment's file identity, which no client knows. An end marker counts only
  at the length that the frame or the envelope declares. A first attempt recognized a damaged length by the record's
  checksum instead. It missed a flipped padding bit of the previous frame, which an existing test showed.
- **Cost:** None. The format is unchanged.
- **Test:** `TestTornRecordIsDiscardedWhateverItContains` puts the markers into the record's raw bytes, so it covers
  keys and compressed bodies alike. It failed with `ErrCorrupt`. `TestFlippedBitAfterLaggingEndMarkNeverLosesRecord`
  guards the opposite direction.
