# half-closed-connection-stalls-after-move

A connection whose second FIN preceded the pull got no entry on the port's new host.

- **Status:** fixed
- **Found by:** an independent check of the fix of close-before-pull-leaves-no-tombstone, which caused it.
- **Symptom:** The server had sent its FIN. The client moved, and sent its last data and its FIN before the pull. The server's acknowledgments were
  dropped after the pull too, so lost segments were not all retransmitted: 180 of 1,500 bytes arrived.
- **Cause:** The import treated two FINs like a reset, although acknowledgments and retransmissions follow them.
- **Fix:** Only a reset skips the import. After two FINs, the entry is imported in `TCPLastACK`, which is a closed state.
- **Cost:** Such a connection has a closed entry until its timeout, as it does without a move.
- **Test:** `TestAcknowledgmentsPassAfterThePullIfTheLastFINPrecedesIt`, which found no entry without the fix.
  The two-FIN cases of `TestImportSkipsConnectionThatClosedWithoutAnEntry` expected the bug, and now require a closed entry.
  An independent check found them as strict: the test fails if the entry is open or absent, if the imported FIN is ignored, or if one FIN closes it.
