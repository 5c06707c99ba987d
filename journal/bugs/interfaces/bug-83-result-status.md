# Bug 83: status 400 for a job without a result

**Found by** a model tester of the histories (H9).

**Symptom.** `/centers` and a worker's `/result` gave 400 for a cancelled, refused or failed job, where the API promises 409.

**Cause.** They sent the status of the job's reason code. Only two of the four routes had their own mapping.

**Fix.** All four look the result up through `ResultAbsentException.requireResult`. `/centers` therefore also gives 410 for a lost result.

**Cost.** None.

**Tests.** `DownloadHandlerTest` and `CoordinatorNodeTest.answersEveryOperationAsDescribed` failed before the fix. The script exits with 0.
