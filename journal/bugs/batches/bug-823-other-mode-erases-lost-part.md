# Bug 823: a job in another mode erases the evidence of a lost part

**Found by** a model tester who reviewed the checks of repeated submissions.

**Symptom.** Four workers each had their own `part-0.csv`. After jobs with `--worker-parts distinct` and then `copies`, one worker was removed, and a third job with `distinct` succeeded with 300 of 400 records. The history of request ids had introduced this.

**Cause.** The second job's listing, of one part with four copies, replaced the first as that of the same location.

**Fix.** Listings with and without `distinct` are separate entries.

**Tests.** `ReplacementModelTest`, whose jobs now use both modes.

**Limits.** A part that is absent while a later job lists the same location in the same mode equals one that was deleted on purpose.
