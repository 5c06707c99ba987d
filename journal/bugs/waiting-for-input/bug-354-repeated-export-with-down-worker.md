# Bug 354: a job is refused although a down worker's part was exported again

**Found by** a model tester of the waits for input. The fix of bug 339 caused it; 2.0.0 refuses the job too.

**Symptom.** A down worker's part was exported again on another worker 15 s before the deadline of `--wait-for-input`. `--min-records` was exact, but the job got `INPUT_INCOMPLETE`.

**Cause.** The first listing kept its initial part lists for `wait-timeout`, and returned the job after the deadline. The leader allowed no second listing while the worker stayed down, so the new part was never counted.

**Fix.** The fix of bug 339 is undone. That of bug 340, from the same commit, stays.

**Test.** `InputMonitorTest.listsAgainWithMinRecordsAfterTheDeadlineWhileAWorkerStaysDown` failed first. It replaces the cases that required such a job to wait without a listing. The tester's script exits with 0: the job succeeded after 33 s with all 300 records. The scripts of bugs 312, 317 and 340 also exit with 0.

**Cost.** [Bug 339](bug-339-second-listing-with-down-worker.md), a late refusal, returned until [sealed inputs](../../sealed-inputs.md) ended it.
