# Bug 644: The disk plan omits the names of `--previous`

**Found by** a model tester.

**Symptom.** A forest with a large previous result of long names was accepted, and failed with `INSUFFICIENT_DISK` on empty disks.

**Cause.** The wrapped plan sees the ids of side inputs as integers, so the replicas of their text were in no term.

**Fix.** `NamedVertexAlgorithm` adds two replicas of the ids that any side input stores as text.

**Tests.** `PreviousGraphTest.diskPlanCoversPreviousNamesInTheInputAndInTheChanges` fails without the fix. The script passes.
