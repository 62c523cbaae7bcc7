# slow-window-delays-recovered-host

After one delta of 0.6 s, a healthy host's next revocation waited for other hosts' much slower disks.

- **Status:** fixed
- **Found by:** an independent check of the fix of version-marks-starve-switches.
- **Symptom:** 3.3 to 4.8 s, beside 60 hosts whose syncs took 5 s.
- **Cause:** all slow switches shared one window, whose slots the slowest held.
- **Fix:** one window for each factor of two in the last round trip.
- **Cost:** up to six windows of slow switches are in flight. More than 48 switches of one replica with a similar, slow round trip
  still wait for each other: the replica cannot tell them from switches that share a saturated resource.
- **Test:** `TestSlowSwitchDoesNotWaitForMuchSlowerOnes`, whose host waited for a slower write without the fix.
