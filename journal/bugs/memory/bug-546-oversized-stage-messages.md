# Bug 546: a stage's message exceeds 8 MiB

**Found by** a model's review, and reproduced by a model tester.

**Symptom.** On workers of many cores, a job failed with "Message of 11862880 bytes exceeds maxMessageBytes", for a reduce stage with many runs or for a load of long paths.

**Cause.** One `RunStage` started up to two attempts per core, and only their columns were bounded. A `StageReport` had no bound either.

**Fix.** A message starts no further attempt once the estimate of its columns, runs and files reaches 4 MiB (`InputListHeap`). A report omits the outputs beyond 1 MiB, for which the driver calls.
An estimate avoids encoding each attempt twice on the driver's thread.

**Tests.** `DriverHeapTest.startsTheAttemptsOfManyRunsInSeveralMessages` and `reportsLargeOutputsInSeveralMessages`. Both scripts pass.

**Cost.** A worker's attempts take a further round trip for each 14,000 runs.
