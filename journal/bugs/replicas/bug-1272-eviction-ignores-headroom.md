# Bug 1272: Third replicas are evicted without a gain on completely full disks

**Found by** a model tester of the fix of bug 1151, which caused it.

**Symptom.** Other files filled every disk, and two workers died. The job deleted 4 third replicas, and all 5 single blocks stayed single. No block was lost.

**Cause.** A worker writes only above its headroom of up to 64 MiB, and reported 0 free bytes below it. `ThirdReplicaEvictor` freed one block, which is less than the deficit. Each driver did that once per disk.

**Fix.** The free bytes of a stage report are negative by the deficit below the headroom, or beyond `max-disk`. The evictor adds the deficit, so it frees enough on a disk or nothing. Heartbeats, the status and the metrics still report 0.

**Cost.** The first second replica on such a disk costs as many third replicas as cover the deficit. A process that keeps filling the disk can take that space, once per disk and driver.
The same holds for a deficit that the file system does not report, such as used blocks that it reserves for root.

**Tests.** `PromisedReplicaTest.disksBelowTheirHeadroomEvictEnoughThirdReplicasOrNone`, `deficitThatThirdReplicasCoverYieldsSecondReplicas` and `deficitThatExceedsTheThirdReplicasEvictsNone` fail without the reported deficit.
On real processes, the tester's script evicted 5 third replicas on the one disk where they covered the deficit, and repaired 2 blocks. The old code evicted 3 and repaired none.
