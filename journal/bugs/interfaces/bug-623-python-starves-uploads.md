# Bug 623: The Python client starves all but four uploads of a batch

Found by a model tester.

## Symptom

Four of eight jobs were refused with `UPLOAD_TIMEOUT` on a slow link, without having sent a byte.

## Cause

`threading.Semaphore` is not fair. Each of the first 16 threads took its permit again before a waiter ran.

## Fix

The chunks pass through the queue of one `ThreadPoolExecutor`.

## Tests

`TransportTest.test_serves_a_waiting_upload_before_the_next_chunk_of_a_running_one`. It reads the executor's queue, so without the fix it fails for that reason. The tester's script is the real comparison.

## Cost

Up to 16 more threads.
