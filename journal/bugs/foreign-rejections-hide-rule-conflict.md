# foreign-rejections-hide-rule-conflict

Other tenants' rejections turned a quiet tenant's `rule_conflict` into 429.

- **Status:** fixed
- **Found by:** an independent check of the API's fixes.
- **Symptom:** It needed only 60 stored rejections of its own.
- **Cause:** A full store refused every owner above 10 KiB.
- **Fix:** It refuses only an owner above an equal share, of 10 to 320 KiB. That 429 includes the rejection's message.
- **Cost:** The store can exceed 80 MiB by more.
- **Test:** `TestOtherTenantsRejectionsDoNotReplaceARejection` failed.
