# Bug 751: a restored distinct part is refused in another mode

**Found by** a model tester who reviewed the fix of bug 742.

**Symptom.** A part that a job had read with `--worker-parts distinct` was restored on another worker. A replacement without that mode was refused, although its input was complete.

**Cause.** The check looked for the hash of the part's size and modification time, which only a listing in the mode `distinct` has.

**Fix.** In the other modes a name identifies a part, so the name suffices if only the lost part had it.

**Test.** `JobReplacementTest.identifiesALostDistinctPartByAUniqueNameInAnotherMode`.
