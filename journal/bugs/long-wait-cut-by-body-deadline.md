# long-wait-cut-by-body-deadline

A request body of 16 KiB or more could end a long `wait` early.

- **Status:** fixed
- **Found by:** an independent check of public bug reports and library contracts.
- **Symptom:** The wait ended after 60 s, or its response was lost.
- **Cause:** Reading the body overwrote the wait's write deadline, and left a read deadline whose expiry cancels the request.
- **Fix:** `getWait` follows the body and counts the time that the body took. The read deadline is cleared at the end of the body.
- **Cost:** None.
- **Test:** `TestLargeBodyLeavesNoDeadlineWithinTheWait` found both deadlines.
