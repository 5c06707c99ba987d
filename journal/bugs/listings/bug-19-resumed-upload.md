# Bug 19: A resumed upload mixes two exports

Found by the model testers of the history, clients and inputs areas.

## Symptom

A submission was killed during its upload, the export was written again, and the command was repeated. The job succeeded on chunks of both exports.

## Cause

The catalog ignored the offer of a repeated submission, and each client compared a file only with its own offer.

## Fix

- A differing offer refuses a loading job with `INPUT_CHANGED`, which also protects clients of 2.0.0. `SubmitJob.offerChecked` keeps the replay of old records unchanged.
- Each chunk names the size and version that the job expects, and both clients send nothing of another file.

## Tests

With the fix disabled, `RepeatedSubmissionTest.refusesALoadingJobWhoseFilesHaveChanged`, `WinnowClientTest.uploadsNoChunkOfAnotherVersionAndCancelsNoAcceptedJob` and Python's `test_uploads_no_chunk_of_another_version` failed. All five scripts exit with 0.

## Cost

The changed input needs a new request id.
