# Bug 627: Python gives up a long Parquet download at its second interruption

Found by a model tester.

## Symptom

The download ended with `CLUSTER_UNAVAILABLE` for 120 s of failures, although data had arrived for all of that time.

## Cause

The deadline was fixed at the first failure.

## Fix

The time in which a response arrived, less one timeout, extends the deadline. So a failure that repeats still ends the retries.

## Tests

`TransportTest.test_does_not_count_the_transfer_of_a_response_as_time_of_failure`.

## Cost

None.
