# Bug 1327: A waiting job is refused if a copy deletes a sealed part

**Found by** a model tester of the clients.

**Symptom.** If a copy deleted each part before it wrote it, as `tar x` does, a job that was listing or loading ended with `INPUT_NOT_FOUND` or `INPUT_UNREADABLE`.

**Cause.** Only `INPUT_CHANGED` returned a job to its wait for a sealed export.

**Fix.** For such a job, the driver and both clients treat a listed part that no longer exists as a change. A client reports the failure of a listing only if a second listing repeats it.
A part that exists but cannot be read still refuses the job.

**Tests.** `SourceScenarioTest.waitsForASealedPartThatIsIncompleteOrDeleted`, `OfferListerTest.reportsTheDeletionOfAnAwaitedSealedPartAsAChange`, `test_seal.py`, and the tester's scripts.
