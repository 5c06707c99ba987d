# Bug 1272: Third replicas are evicted without a gain on completely full disks

**Found by** a model tester of the fix of bug 1151, which caused it.

**Symptom.** Other files filled every disk, and two workers died. The job deleted 4 third replicas, and all 5 single blocks stayed single. No block was lost.

**Cause.** A worker writes only above its headroom of up to 64 MiB, and reported 0 free bytes below it. `ThirdReplicaEvictor` freed one block, which is less than the deficit. Each driver did that once per disk.

**Fix.** The free bytes of a stage report are negative by the deficit below the headroom, or beyond `max-disk`. The evictor adds the deficit, so it frees enough on a disk or nothing. Heartbeats, the status and the metrics still report 0.

**Cost.** The first second replica on such a disk costs as many third replicas as cover the deficit. A process that keeps filling the disk can take that space, once per disk and driver.
The same holds for a deficit that the file system does not report, such as used blocks that it reserves for root.

**Tests.** `PromisedReplicaTest.disksBelowTheirHeadroomEvictEnoughThirdReplicasOrNone`, `deficitThatThirdReplicasCoverYieldsSecondReplicas` and `deficitThatExceedsTheThirdReplicasEvictsNone` fail without the reported deficit.
On real processes, the tester's script evicted 5 third replicas on the one disk where they covered the deficit, and repaired 2 blocks. The old code evicted 3 and repaired none.

## Find 1435: two further causes

A model tester still saw the symptom in 2 of 5 runs after that fix. Traces of the driver's disk accounting on real processes showed two causes.

**Failed copies cancelled the deficit.** A report counts the copies in flight as stored. When they failed and were deleted, their bytes seemed freed until the next report, about 100 ms later.
Within 2 s of a disk failure, while the driver polls the workers, the evictor now skips a disk that has had a failed write or a deletion since its last report.
`failedCopiesDoNotReduceTheDeficitThatAnEvictionCovers` fails without that.

**Larger copies took the freed space.** With the first change alone, 1 of 9 runs freed 7.3 MB and repaired nothing. Copies of 8.4 MB were sent with one of 3.7 MB, filled the disk, and all failed at every retry.
For 10 s after an eviction, the disk now gets only copies that fit. `evictedSpaceReceivesOnlyTheCopiesThatFit` fails without that.

**Cost.** An eviction can wait for one more report, and a copy that does not fit can wait 10 s for its next attempt on that disk.

**Result.** With both changes, 7 of 9 runs evicted on one disk and repaired 1 to 3 blocks, and 2 evicted nothing. No other disk lost a replica.
