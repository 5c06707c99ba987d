# Bug 1046: `cluster recover` reports no loss before the workers have started

**Found by** a model tester of the operator's procedures.

**Symptom.** All coordinators had lost their disks. The recovery exited with 0 and "no loss of data", and the cluster stopped when the workers started in the manual's next step.

**Cause.** The leader accepted only the evidence that it already had, and took its absence for the absence of a loss.

**Fix.** A recovery waits for registrations as a submission does. Without evidence it gets status 503, which the client retries, while most listed workers are missing or the catalog has none. The manual starts the workers first.

**Tests.** `CatalogRecoveryTest.reportsNoLossOnlyOnceTheWorkersHaveRegistered` failed before the fix. `stopsAfterTheLossOfTwoDisksAndEndsUnfinishedJobsOnlyOnce` had expected "no loss" from a catalog without workers, and now expects the refusal.

**Cost.** A recovery of a cluster that never had a worker fails instead of doing nothing.
