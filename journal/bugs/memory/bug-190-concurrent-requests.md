# Bug 190: Concurrent submissions crash the leader

**Found by** a model tester of the limits.

**Symptom.** 128 concurrent submissions of 60 KB, each with 15,000 columns, ended a leader of 256 MiB with `OutOfMemoryError`.

**Cause.** Only the size of its body decided whether a request could wait for its commit beside others. The parsed options were about 20 times larger.

**Fix.** `RequestHeap` charges a request for the estimated heap of its parsed value. One that does not fit discards the value, waits for up to 20 s, and parses it again.
Submissions and declarations of batches share 1/16 of the heap. The lists of jobs, batches and nodes, which wait for their client in the same way, share 1/8.

**Tests.** `HeapLimitsIT.answersConcurrentSubmissionsWithLongColumnLists` failed without the fix. `RequestHeapTest` covers the class. `ListingRoutesTest` covers the listing routes' use of it.

**Scripts.** The tester's script exits with 0, and every request gets 200.

**Cost.** Large requests wait for each other, and can get 503.
