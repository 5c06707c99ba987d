# Bug 1161: A side input at the main input's location inherits its options

**Found by** a model tester, as a lead.

**Symptom.** `kmeans --input worker:///p --worker-parts distinct --candidates worker:///p` read each machine's copy of the candidates, and failed because their ids repeated. With `--candidates worker:///p/` it succeeded. No wrong result was seen.

**Cause.** The listing, its log entry and a reload all tell the main input by its location. So the side input got its `--worker-parts`, its seal and its `--min-records`.

**Fix.** `LoadPhase` gives such a side input an equivalent location with another leading slash. A flag on the listing would not suffice: the two listings have different digests, and the catalog and the manifest identify an input by its location.

**Cost.** Such a side input follows the documented rules, so differing files of one name refuse the job, and a seal does not let it skip a worker.

**Test.** `SideInputScenarioTest.readsOneCopyOfASideInputBesideDistinctParts` failed without the fix.
