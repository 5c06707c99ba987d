# Bug 624: A concurrent Iceberg commit refuses a job

Found by a model tester, in code that was added after release 4.0.0.

## Symptom

At four commits a second on S3, 12 of 80 jobs were refused with `INPUT_CHANGED` for `version-hint.text`.

## Cause

The hint is mutable, but was read like an immutable file, with a condition on the version of its lookup.

## Fix

The read is repeated up to eight times. After that the table counts as one without a hint.

## Tests

`TableMetadataTest.readsAVersionHintAgainThatACommitHasReplaced`. The tester's script has no refusal in 80 jobs.

## Cost

None without a concurrent commit.
