# Bugs 752 and 756: a deleted predecessor hides a lost part (open)

**Found by** a model tester who reviewed the fix of bug 741.

**Symptom.** A holder is removed, and a job on a backup replaces the first. If the first job is then deleted (752), or the second is cancelled (756), the original command delivers a forest of 3,000 rows instead of 4,000.

**Cause.** Only the first job's entry knows the parts, and only the second's leads to it. As with [bug 744](bug-744-predecessor-check-misjudges-previous.md), this evidence should belong to the request id.

**Test.** `JobReplacementTest.acceptsNoInputWithoutTheLostPartsAfterTheDeletionOfItsReader`, expected to fail.
