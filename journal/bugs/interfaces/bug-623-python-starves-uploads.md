# Bug 623: The Python client starves all but four uploads of a batch

Found by a model tester.

## Symptom

Four of eight jobs were refused with `UPLOAD_TIMEOUT` on a slow link, without having sent a byte.

## Cause

`threading.Semaphore` is not fair. Each of the first 16 threads took its permit again before a waiter ran.

## Fix

A semaphore grants its permits in the order of arrival. The first version used the queue of a `ThreadPoolExecutor`, and caused [bug 708](bug-708-upload-hangs-after-fork.md).

## Tests

`TransportTest.test_serves_a_waiting_upload_before_the_next_chunk_of_a_running_one`. It reads the semaphore's queue, so without the fix it fails for that reason. The tester's script is the real comparison.

## Cost

None.
