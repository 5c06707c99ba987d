# Bug 210: A worker with one hung block file stays UP

**Found by** a model, from a lead, on real processes.

**Symptom.** With one replica of a result replaced by a FIFO, whose opening blocks, a third of the downloads hit the client's 8 s timeout. That was unchanged 20 s later, with every worker `UP`.

**Cause.** The disk's health came only from the probe file.

**Fix.** `DiskPermit` lists the calls in progress, and `DiskProber` reports an error while one has lasted 10 s although the probe is fast. Pauses of the process and calls that may wait for a socket do not count.

**Cost.** Two updates of a concurrent set for each disk call, not measured. The worker stays degraded until the call returns or it restarts. Downloads that already read the file locally do not move to another replica.

**Test.** `DiskProberTest.reportsABlockedFileAccessUntilItEnds` failed without the fix. With the fix, the worker with the FIFO became `DEGRADED`, and all 24 later downloads succeeded.
