# Bug 502: `--retry-failed` replaces a complete result with a partial one

**Found by** a model tester.

**Symptom.** After a holder was removed, a rerun exited with 0 and delivered 3,000 of 4,000 edges.

**Cause.** The removed holder counted as one whose parts had been deleted, and a new job may omit a removed worker.

**Fix.** Parts on a removed worker or a lost disk are gone, so the submission attaches. `confirm-workers` and a new registration erase that evidence from the worker table, so `PartLossTable` keeps its time. If another part was corrected too, or the export had failed, the job is still replaced. `ReplacementChecks` therefore refuses a replacement that has fewer files, lacks those of a lost holder, and shares an unchanged holder with the earlier job.

**Tests.** `SourceComparisonTest`, whose row with a removed holder now expects `UNCHANGED`, and `JobReplacementTest.acceptsNoReplacementThatLacksTheLostParts`. The script exits with 0. On real processes, a reinstalled worker attached before and after `confirm-workers`, a further correction was refused, and the job was replaced once the part was restored on another worker.

**Cost.** One time per affected worker in the snapshot's header. That refusal comes after the load. If every remaining holder has changed, the input counts as a new export.
