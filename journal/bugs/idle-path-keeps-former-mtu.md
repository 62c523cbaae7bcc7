# idle-path-keeps-former-mtu

After an MTU increase from host to host, an idle path kept its former limit.

- **Status:** fixed
- **Found by:** an independent check of the packet path.
- **Symptom:** The first large packet got "fragmentation needed", which its guest cached for 10 minutes.
- **Cause:** Only a large packet started a measurement.
- **Fix:** A path with a probed limit is measured again until the limit is gone, or its peer has been silent for 256 rechecks. Letting the limit expire
  was rejected, because the first packets on a path that is still narrow would be lost.
- **Cost:** Up to 20 measurements a second on a switch that has narrow paths. The old limit lasts until the next recheck.
- **Test:** `TestIdlePathLosesItsFormerLimit` failed without the fix.
