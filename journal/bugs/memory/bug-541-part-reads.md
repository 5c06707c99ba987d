# Bug 541: remote reads of parts exhaust their holder's heap

**Found by** a run on 1,000 real workers, of which 16 crashed (probably K31), and reproduced by a model tester.

**Symptom.** A holder of `worker://` parts ended with `OutOfMemoryError`, with 150 to 200 buffers of 128 KiB.

**Cause.** `PartStreamHandler` started a thread and allocated a buffer for each credit, before it waited for an input thread.

**Fix.** A request waits without a thread or a buffer, and both the request and the buffer are reserved in the [account](../../heap-account.md). A worker of 256 MiB has 31 buffers and about 2,500 waiting requests, and refuses further ones, which their tasks retry.
A reset request is skipped. A connection has at most six buffers, because a single pool would let one paused reader hold all of them until its connection times out.

**Tests.** `PartStreamHandlerTest`. `scale/reproduce_part_reads_exhaust_heap.py` passes.

**Cost.** One reader gets six of its 32 concurrent reads at a time. A buffer is free once the socket has its bytes, so that adds no round trip.
