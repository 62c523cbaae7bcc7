# console-mistyped-token-blocks-sign-in

Without a quorum, a mistyped token removed the console's sign-in form.

- **Status:** fixed
- **Found by:** an independent check of the console.
- **Symptom:** The page showed only "no quorum", with no form and no sign-out button, also after a reload.
- **Cause:** An unknown token gets 503 without a quorum. `showError` returned to the form only for 401 and 403, and the token was already in session storage.
- **Fix:** Until an identity is accepted, any failure of its request shows the form. The stored token is still retried, so a valid one
  survives a reload during an outage. A retry preserves the form's input.
- **Cost:** None.
- **Test:** `TestOperatorConsole` found no form without the fix.
