# unbound-copy-is-misjudged

The check of an earlier release's credentials could accuse an original, or exempt a copy.

- **Status:** fixed
- **Found by:** an independent check of the fixes, by reading.
- **Symptom:** An original was `duplicate` if its clock was ahead at its enrollment and its store got another owner or mode, or if its directory had an impossible
  birth time. A copy that could not write its binding was exempt at its second start.
- **Cause:** A changed owner looked like a copied store, which removes the clock's tolerance. The birth time was not validated. Any intact store was taken for an earlier release's.
- **Fix:** A store whose inodes are unchanged does not count as copied. An impossible birth time counts as unknown. An empty file in the state directory records a detected copy
  until the binding exists. A store that really is a copy still removes the tolerance: its times equal those of a copy that was made just after the enrollment.
- **Cost:** None.
- **Test:** `TestStoreWithAnotherOwnerOrModeProvesNoCopy`, `TestImpossibleBirthTimeIsUnknown` and `TestCopyThatCannotWriteItsBindingStaysACopy` fail without the fix.
