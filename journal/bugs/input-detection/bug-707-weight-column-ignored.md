# Bug 707: A weight column is silently ignored

Found by a model tester, who reviewed the fix of bug 563.

## Symptom

`src,dst,response` gave an unweighted forest if the sample had only `timeout`, and so did weights such as `EUR90.00` and `PT90S`. Release 4.0.0 refused them.

## Cause

To accept `src,dst,provider`, that fix took any column whose sampled values start with a letter for an annotation. A sample cannot prove that.

## Fix

The inference is deleted. `provider` and eight similar names join the names of annotations, and any other text column needs `--columns`, as before.

## Tests

`ColumnRoleTest.refusesATextColumnThatMayHoldWeights` has two more inputs. The tester's script passes.

## Cost

A third column of words under an unknown name is refused again, with the option that reads it.
