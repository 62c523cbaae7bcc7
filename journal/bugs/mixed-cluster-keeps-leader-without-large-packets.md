# mixed-cluster-keeps-leader-without-large-packets

During an upgrade, an idle leader that lost large packets did not resign.

- **Status:** fixed
- **Found by:** an independent check of the fix of `short-probes-keep-unusable-leader`, which caused it.
- **Symptom:** With one follower at a8ef4fa, it still led after 15 s, and the first large write took 3.1 s.
- **Cause:** The rank assumed that the link to the older follower was intact, and the prober counted the other follower's echoes of empty probes.
- **Fix:** A leader assumes that link intact only while the older follower echoes its large probes.
- **Cost:** None measured.
- **Test:** None. Since 0.4.0 every peer monitors its links.
