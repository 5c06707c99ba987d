# Bug 863: k-means on very many alternating parts exceeded the message limit

**Found by** a tester, in unreleased code (commit 54419bbd).

**Symptom.** With 170,000 small parts that alternated between 2 workers of 48 GiB, every driver ended with "Message of 11175021 bytes exceeds maxMessageBytes of 8388608".

**Cause.** Each part of an [interleaved load](../../interleaved-loads.md) of points is a run, and a task of a small input reads all runs, at about 63 bytes each in its message. Only the driver's heap limited the number of such parts.

**Fix.** An input is interleaved only up to 4,096 parts, which is about the limit that a heap of 256 MiB already had. That also bounds the hashes of [bug 861](bug-861-reload-of-shifted-parts.md), so it applies to edges too.

**Test.** `SourceSetTest.largeHeapDoesNotRaiseTheInterleavedPartCount` fails without the fix. The tester's script passes, with 26 s of loading and 2.2 s of computing in one run.

**Cost.** An input with more parts has consecutive tasks, as in release 4.0.0.
