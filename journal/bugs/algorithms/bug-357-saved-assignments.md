# Bug 357: `verify` rejects assignments that a spreadsheet saved

**Found by** a model tester, in the check of the fix of bug 349.

**Symptom.** A table with tabs or semicolons was `INVALID`. Release 2.0.0 accepts it.

**Cause.** Only centers had the fallback to detection.

**Fix.** `ResultFile.readTable` applies it to both tables.

**Tests.** Both cases of `ResultFileTest.readsAssignmentsThatASpreadsheetSaved` failed first. The tester's script exits with 0.

**Cost.** None.
