# Bug 215: Concurrent job lists crash the leader

**Found by** the model that fixed bug 190, from a model tester's lead.

**Symptom.** 250 clients each requested the list of 4,000 waiting jobs and paused for 8 s, with send buffers of 256 KiB. The leader of 256 MiB exited with `OutOfMemoryError`.

**Cause.** Each request held a status of every job until its client had read them, and only the connection count limited the requests.

**Fix.** The lists use the `RequestHeap` of [bug 190](bug-190-concurrent-requests.md).

**Tests.** `RequestHeapTest` covers the class. `ListingRoutesTest` holds the whole budget, and fails for each of the three routes if lists are not charged. It does not show the crash: 192 stalled lists with the default send buffers did not end an uncharged leader. In the run of the symptom, repeated after the fix, 24 clients got 200, the others 503, and no node exited.

**Cost.** A leader of 256 MiB sends about 8 lists of 4,000 jobs at once.
