# Bug 137: The guard against late dispatched calls depends on the wall clock

Found by a model's review of the code. The repeated attempt was shown in a unit test; no cluster with skewed clocks was run.

A dispatched call expired after 60 s by the wall clocks of two machines. A worker whose clock was ahead rejected every such call. On one whose clock was behind, a dispatcher that resumed from a long pause could start an attempt again after the worker had forgotten it.

Calls no longer expire. `TaskService` keeps the highest forgotten attempt id of each lease, and rejects the start of an unknown attempt up to that id. Requests for blocks were already ordered by sequence numbers.

`TaskServiceTest.rejectsALateStartOfAForgottenAttempt` failed without the fix. It replaces `DispatchServiceTest.rejectsACallThatAPausedDispatcherHasDelayed`, which tested the expiry time. The fix costs one map entry per lease.
