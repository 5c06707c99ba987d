# Bug 335: `verify` rejects centers that a spreadsheet saved

**Found by** a model tester of the core.

**Symptom.** Centers with semicolons or tabs were `INVALID`. Release 2.0.0 accepts them.

**Cause.** The fix of bug 77 read results with commas only.

**Fix.** A numeric table whose header has no comma takes its delimiter from the header. A comma in its rows is then a decimal mark. The fix of [bug 349](bug-349-result-dialects.md) replaced this.

**Tests.** The three cases of `ResultFileTest.readsCentersThatASpreadsheetSaved` failed first. The tester's script and those of bug 77 exit with 0.

**Cost.** Such a table is read once more.
