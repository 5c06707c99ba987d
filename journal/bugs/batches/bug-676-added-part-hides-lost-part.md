# Bugs 676 and 681: a count of files misjudges lost parts

**Found by** a model tester who reviewed the fixes of repetitions and listings.

**Symptom.** After a holder was removed, a late part or a `chmod` let `--retry-failed` replace a forest of 4,000 rows with one of about 3,000. With two copies of each part, two removals refused a complete input.

**Cause.** `ReplacementChecks` compared the number of copies, and took an input without an identical holder for a new export.

**Fix.** A job records a sum over its part names, and a 32-bit hash of each name with its first holder. A replacement is refused if a name of a lost holder is missing, unless it shares no name with the job, is sealed, or has the exact `--min-records`.

**Tests.** `JobReplacementTest.acceptsNoReplacementThatLacksTheLostParts`. Two of its rows now expect a refusal: every remaining part corrected, and another part added.

**Cost.** About 5 bytes of the catalog per part. Above 8,192 parts only the sum is kept, so any other set of names is refused after a loss, as is every unproven replacement of a job of 4.0.0. So is a new export that reuses some of the names on fewer machines, which equals a correction of every remaining part.
