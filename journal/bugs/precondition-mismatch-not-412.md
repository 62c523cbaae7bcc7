# precondition-mismatch-not-412

A mismatched precondition was 404 for a deleted resource and 409 for an existing tenant.

- **Status:** fixed
- **Found by:** an independent check of the core.
- **Symptom:** The manual promises 412.
- **Cause:** Operations resolved their resource before they compared it.
- **Fix:** From feature level 3, `findPreconditionError` replaces those rejections if a precondition does not hold.
- **Cost:** A client that deletes with a precondition gets 412 instead of 404 for a resource that is already deleted.
- **Test:** `TestPreconditionPrecedesTheExistenceOfItsResource` got the former code.
