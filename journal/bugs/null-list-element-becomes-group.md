# null-list-element-becomes-group

`groups: [null]` created the group `null`.

- **Status:** fixed
- **Found by:** an independent check of earlier leads.
- **Symptom:** The port was committed with that group.
- **Cause:** A scalar's text was used without a check for null.
- **Fix:** A null element of a list is an error. A quoted `"null"` is a name.
- **Cost:** None.
- **Test:** `TestNullElementIsAnError`: no error.
