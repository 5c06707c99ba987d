# Bug 356: `verify` rejects saved centers with ambiguous decimal commas

**Found by** a model tester, in the check of the fix of bug 349.

**Symptom.** Centers with semicolons were `INVALID` if their only decimal commas looked like `1,125` or followed the sample. The message blamed the header. Release 2.0.0 rejects them too.

**Cause.** The detection of inputs takes such a comma for a possible thousands separator.

**First fix.** The message names the value. `ResultFileTest.reportsTheUnreadableValueOfSavedCenters` failed first.

**Fix (K57).** A result has no thousands separators, so a table that the detected dialect cannot read is read with a decimal comma. Assignments are parsed before their dialect is chosen, as centers were.

**Tests.** `readsSavedCentersWithThreeDecimalsAfterAComma` was expected to fail. `readsSavedCentersWithALateDecimalComma` and two cases of `readsAssignmentsThatASpreadsheetSaved` are new.
The test of the message now has `1,125,000`, which neither mark reads.

**Cost.** `verify` parses a table of assignments twice.
