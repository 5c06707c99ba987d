# Bug 317: a returned job ignores a pending marker check at its deadline

**Found by** a model tester of the waits for input.

**Symptom.** With 1 s per S3 listing, a dated glob beside an earlier marker got `INPUT_INCOMPLETE`, although its export completed 4.6 s before the deadline.

**Cause.** `MarkerChecker.requireParts` assumes parts after 2 s, so the earlier marker releases the job, and the driver returns it. `InputMonitor.checkInput` refuses a returned job at the deadline without a last probe, and ignores a pending one.

**Fix.** A returned job gets the same last probes as any other. It is refused at once only if a listing that started after the deadline has returned it. A new leader derives that from the logged time of the release.

**Tests.** `InputMonitorTest.awaitsThePendingProbeOfAReturnedJobAtTheDeadline` and `releasesAReturnedJobOnlyOnceAfterTheDeadline` failed first. The tester's script exits with 0.

**Failed attempt.** Letting a returned job also wait beyond its deadline for a down worker, although others have data, failed `MergedListingTest.waitsAgainIfAWorkerDiesDuringTheListing`. Such a job is still refused at the deadline, which `limitsTheWaitOfAReturnedJobForADownWorker` checks.

**Cost.** The refusal can come one check and one listing later. A failover between the return and the refusal adds another.
