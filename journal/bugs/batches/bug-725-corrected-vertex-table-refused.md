# Bug 725: a corrected vertex table is refused as overwritten

**Found by** a model tester who reviewed the fix of bug 722.

**Symptom.** After a replacement with another `--vertex-table`, the original command was refused if its own table had been corrected.

**Cause.** The check of the predecessors covered every side input.

**Fix.** It covers only those that can be a result.

**Tests.** `JobReplacementTest.acceptsACorrectedVertexTableAfterAReplacementWithAnother`.
