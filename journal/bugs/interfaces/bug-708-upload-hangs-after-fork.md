# Bug 708: The Python client's upload hangs in a forked process

Found by a model tester, who reviewed the fix of bug 623.

## Symptom

After the parent had uploaded, `submit_job` never returned in a child of `multiprocessing`.

## Cause

The child inherited the executor's count of idle threads, but no thread.

## Fix

A fair semaphore replaces the executor, so a chunk is sent on its caller's thread.

## Tests

`TransportTest.test_uploads_on_the_calling_thread_which_a_forked_process_keeps`. The tester's script passes.

## Cost

None.
