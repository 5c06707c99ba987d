# Bug 558: retries ignored `wait-timeout`

**Found by** a model tester.

**Symptom.** An inspection without the holder of a later part was refused after 232 s of a 20-minute timeout, and reported no wait. Two periods of throttling with 65 s of service in between counted as one.

**Cause.** Failures with an external cause used up a count of 120, and the time of the first throttled attempt was never reset.

**Fix.** After such a failure an inspection waits for its parts' holders by name. External failures end a task only once they have continued for `wait-timeout`, and the status names them.
That time counts failing attempts and their backoff only. It restarts after an attempt with 5 s of progress, at most 120 times, and a success resets the task's budget.

**Tests.** `WaitTimeoutTest.inspectionWaitsForTheHolderOfALaterPart` and `progressSeparatesTwoPeriodsOfThrottling`. Both scripts pass.

**Not done.** A review also suggested passing the kind of each connection failure, and recording a replica's incarnation. No bug has shown either.
