# Bug 68: A client error renames an active job's initial centers

**Found by** the model tester of the clients area.

**Symptom.** The job, its rerun and the next night were refused.

**Cause.** The state `ERROR` was handled as a failed job, and nothing restored `NAME.csv.previous`.

**Fix.** The file stays after an error, and the next batch restores a renamed one.

**Tests.** `LocalOutputTest.leavesInitialCentersAfterAClientError` and `restoresInitialCentersAfterAFailedNight` failed before the fix. Its scripts exit with 0.

**Cost.** None.
