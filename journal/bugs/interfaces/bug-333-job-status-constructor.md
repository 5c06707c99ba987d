# Bug 333: the changelog lacks a step for `JobStatus`

**Found by** a model tester of the upgrade.

**Symptom.** A Java program that constructs or deconstructs a `JobStatus` did not compile. No program in the manual of 2.0.0 does that.

**Cause.** The record gained the input locations, which keep a download from overwriting its job's input.

**Fix.** The changelog has the step, and that for `BatchStatus.groupJobs`. `javap` shows no other removed member in the client, the API records or the job options. The tester also listed changed members of `InputPattern`, `SuccessMarker` and `InputStatistics`, which have no step.

**Tests.** None, because only the changelog changed.

**Cost.** Such programs need the change.
