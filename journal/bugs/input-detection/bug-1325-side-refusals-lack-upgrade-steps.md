# Bug 1325: Two new refusals of side inputs have no upgrade step

**Found by** a model tester, who compared release 4.0.0.

**Symptom.** A vertex table with `NULL` as an attribute, and a `--previous` file with a column `change` of ticket ids, were refused. The changelog named neither.

**Cause.** Both refusals are intended (bugs 514 and 518). The second cannot depend on the column's position, because a user may have reordered a table of changes.

**Fix.** The changelog has both steps, and the second message says to rename the column.
