# Bug 1371: The temporary file of a copy ends the wait for a sealed export

**Found by** the model that fixed [bug 1326](bug-1326-incomplete-part-ends-wait.md).

**Symptom.** While a copy wrote `part1.csv.partial` beside the sealed parts, a waiting job was refused with `INPUT_AMBIGUOUS` for files of two kinds.

**Cause.** The listing checked the names before it compared them with the seal.

**Fix.** For a waiting job, the workers and both clients compare the listed files with the seal first. The refusal stands only if they are exactly the sealed parts.

**Tests.** `OfferListerTest.refusesAFileOfAnotherKindOnlyIfTheAwaitedSealListsIt` and `test_seal.py`.

**Cost.** An unsealed file of another kind that stays refuses the job only at the end of its wait, like any other unsealed file.
