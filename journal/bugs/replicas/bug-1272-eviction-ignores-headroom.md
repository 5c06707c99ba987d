# Bug 1272: Third replicas are evicted without a gain on completely full disks (open)

**Found by** a model tester of the fix of bug 1151, which caused it. That fix stays, because it repairs single replicas under a cap and on disks that have their headroom.

**Symptom.** Other files filled every disk, and two workers died. The job deleted 4 third replicas, and all 5 single blocks stayed single. No block was lost.

**Cause.** A worker writes only above its headroom of up to 64 MiB, and reports 0 free bytes below it. `ThirdReplicaEvictor` frees one block, which is less than the deficit. Each driver does that once per disk.

**Not tried.** The worker could report the deficit, so that the evictor frees enough or nothing.

**Test.** `PromisedReplicaTest.disksBelowTheirHeadroomEvictEnoughThirdReplicasOrNone` is expected to fail.
