# Bug 356: `verify` rejects saved centers with ambiguous decimal commas (open)

**Found by** a model tester, in the check of the fix of bug 349.

**Symptom.** Centers with semicolons were `INVALID` if their only decimal commas looked like `1,125` or followed the sample. The message blamed the header. Release 2.0.0 rejects them too.

**Cause.** The detection of inputs takes such a comma for a possible thousands separator.

**Partial fix.** The message names the value. `ResultFileTest.reportsTheUnreadableValueOfSavedCenters` failed first.

**Open.** The file is still rejected, so the tester's script exits with 1. The first fix of bug 335 accepted it, but caused bug 349. `readsSavedCentersWithThreeDecimalsAfterAComma` is expected to fail.
