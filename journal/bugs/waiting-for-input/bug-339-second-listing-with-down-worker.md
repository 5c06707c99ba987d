# Bug 339: with `--min-records`, a down worker delays the refusal by two timeouts

**Found by** a model tester of the waits for input. The fix of bug 317 caused it.

**Symptom.** With `--min-records`, one down worker and a `wait-timeout` of 60 s, a job was refused 123 to 124 s after the deadline of `--wait-for-input`. 2.0.0 takes 61 s.

**Cause.** A listing that began before the deadline waits `wait-timeout` for the worker and returns the job. The last check then releases it to a second listing with the same worker down.

**Failed attempt.** The leader remembered the workers that were down during the listing, and allowed no second listing while they all stayed down. The refusal came after 60 s, but a complete input was refused too ([bug 354](bug-354-repeated-export-with-down-worker.md)). A late refusal is the lesser bug, so that change was undone.

**Not tried.** Giving the second listing only the remainder of `wait-timeout`.

**Test.** `InputMonitorTest.refusesWithMinRecordsWithinOneTimeoutOfTheDeadline` was expected to fail.

**Closed.** Since [sealed inputs](../../sealed-inputs.md), a second listing follows the deadline only for a new marker (`InputMonitorTest.followsAListingAcrossTheDeadlineWithAnotherOnlyForANewMarker`).
