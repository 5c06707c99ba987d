# Bug 349: `verify` rejects further dialects of correct results

**Found by** a model tester, in the check of the fix of bug 335.

**Symptom.** Centers with quoted decimal commas, a `sep=;` line or a comma in a name were `INVALID`, as was a tab-separated forest with a comma in a comment.

**Cause.** The fix of bug 335 had a detection of its own, which knew less than that of inputs.

**Fix.** It is deleted. Centers that do not parse as Winnow wrote them are read with the detection of inputs.

**Tests.** Two more cases of `ResultFileTest.readsCentersThatASpreadsheetSaved` failed first. The scripts of this bug and of 38, 77 and 335 exit with 0.

**Cost.** An invalid table is read twice.
