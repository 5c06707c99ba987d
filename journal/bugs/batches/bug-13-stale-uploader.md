# Bug 13: A paused uploader cancels an accepted job

Found by the model testers of the history area.

## Symptom

A client was paused during its upload, a second one finished it, and the source was deleted. The first client resumed and cancelled the running job.

## Cause

The Java client cancelled the job whenever it could not read a chunk, and cancellation is unconditional.

## Fix

Neither client cancels a job on its own. It repeats its submission with `upload.failure`, and the catalog decides (`InputTransitions.applyOffer`): the failure refuses only a job that is new, waits for its input, or is loading the same listing. A first version let any failure refuse any loading job, so a second client that lacked the files could have ended the first one's upload.

## Tests

With the fix disabled, `WinnowClientTest.uploadsNoChunkOfAnotherVersionAndCancelsNoAcceptedJob` and `RepeatedSubmissionTest.refusesANewOrLoadingJobWithTheClientsFailure` failed. That run kept the new `WinnowClient`, so the first test failed on its chunk, not on a cancellation. `RepeatedSubmissionTest` also covers the jobs that a failure must not end. The script exits with 0.

## Cost

Such a job is now `REFUSED` instead of `CANCELLED`.
