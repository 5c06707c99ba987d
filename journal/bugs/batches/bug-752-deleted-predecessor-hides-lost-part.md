# Bugs 752 and 756: a deleted predecessor hides a lost part

**Found by** a model tester who reviewed the fix of bug 741.

**Symptom.** A holder is removed, and a job on a backup replaces the first. If the first job was then deleted (752), or the second was cancelled or had failed (756), the original command delivered a forest of 3,000 rows instead of 4,000. So did the first retry, through a symbolic link or `..`.

**Cause.** Only the first job's entry knew the parts, and only the second's led to it. A job that took the request id at its submission was not checked at all. Directories were compared by their spelling.

**Fix.** Every acceptance is checked against the [history of the request id](../../resubmission.md#the-history-of-a-request-id). Directories are compared by the normalized paths and link targets that the workers have listed.

**Tests.** `ReplacementModelTest`, and in `JobReplacementTest`, `acceptsNoInputWithoutTheLostPartsAfterTheDeletionOfItsReader`, `acceptsNoInputWithoutTheLostPartsAfterAnUnsuccessfulReplacement` and `acceptsNoReplacementThatLacksTheLostParts`. On real processes, all four cases read 3,000 records before, and are now refused. With the part restored, 752 and 756 read 4,000.

**Cost.** The retry of a job that failed after its acceptance needs the lost parts or a proof too.
