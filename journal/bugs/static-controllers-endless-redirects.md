# static-controllers-endless-redirects

With an incomplete static list, switches were disconnected without end.

- **Status:** fixed
- **Found by:** an independent check of enforcement
- **Symptom:** An idle cluster had four reconnections a second.
- **Cause:** The switch closed its stream for advice that it could not follow.
- **Fix:** It follows a redirect only to an address of its list, and only once it is connected there.
- **Cost:** Switches whose static addresses differ from the advertised ones are not rebalanced.
- **Test:** `TestStaticSwitchFollowsOnlyARedirectToAKnownAddress`, which saw a second Hello.
