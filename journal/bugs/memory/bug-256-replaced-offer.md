# Bug 256: a replaced offer bypasses the catalog's budget

**Found by** a model's reading of `CatalogBudget`. It was shown in the leader's test harness only.

**Symptom.** 60 jobs whose marker the workers had found were each resubmitted with other side files and 100 KB of file names. A catalog of 2 MiB rejected none.

**Cause.** The checks took every repetition for a job that no longer waits to store nothing, but this one replaces the offer.

**Fix.** They are skipped only if applying the repetition would not enlarge the stored offer.

**Test.** `CatalogBudgetTest.chargesAnOfferThatReplacesTheSideFilesOfAReleasedJob` failed before the fix.

**Cost.** The leader compares a repeated offer with the stored one two more times.
