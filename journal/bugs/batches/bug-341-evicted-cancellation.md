# Bug 341: 32 later runs undo the cancellation of a run

**Found by** a model tester, in the check of the fix of bug 332.

**Symptom.** A job of the cancelled run was accepted.

**Cause.** Cancelled and later runs shared one list of 32 ids.

**Fix.** Each kind keeps 32. A cancelled run is forgotten only if both lists have overflowed.

**Tests.** `BatchStatusTest.laterRunsEvictNoCancelledRun` failed first. The scripts of this bug and of bug 332 exit with 0.

**Cost.** Up to 32 more ids per batch.
