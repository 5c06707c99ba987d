# Bug 547: a backup takes a TLS coordinator past its budget

**Found by** a model tester.

**Symptom.** A backup of a catalog of 37 MB took a coordinator to between 262,220 and 264,688 of 262,144 KiB.

**Cause.** Ratis computes a snapshot's MD5 from a mapping of the whole file, which stays resident until a collection.

**Fix.** `SnapshotFile` computes it from a stream.

**Tests.** `SnapshotFileTest`. One run of the script peaked at 231,120 KiB.
