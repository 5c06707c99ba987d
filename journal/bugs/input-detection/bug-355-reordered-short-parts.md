# Bug 355: ids in short parts with another column order become a coordinate

**Found by** a model tester, in the check of the fix of bug 338.

**Symptom.** The job succeeded with the ascending ids as a coordinate, as in 2.0.0.

**Cause.** The sample across parts matched columns by index.

**Fix.** It matches them by name.

**Tests.** `LayoutAmbiguityTest.matchesTheColumnsOfShortPartsByName` failed first. The tester's script exits with 0.

**Cost.** None.
