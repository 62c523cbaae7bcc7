# narrow-ecmp-link-stalls-connection

One silent narrow ECMP member stalled a connection for 106 s.

- **Status:** fixed
- **Found by:** an independent check of the packet path.
- **Symptom:** A full segment on an otherwise idle path was delayed that long.
- **Cause:** Each large packet started the measurement of one source port, and TCP backs off.
- **Fix:** A large packet starts the measurements of all source ports, a second apart.
- **Cost:** Probes continue for up to 8 s after the last large packet.
- **Test:** `TestOneLargePacketMeasuresEverySourcePort` (the narrow port was not found).
