# Bug 1462: Beside corrupt replicas, an eviction can free too little (open)

**Found by** a model tester of the second fix of bug 1272.

**Symptom.** On completely full disks, with a corrupt replica in three or four blocks, a job deleted two intact third replicas and restored no second one, in 2 of 3 runs. No block fell below two intact replicas.

**Likely cause,** not confirmed. `ThirdReplicaEvictor` verifies and deletes each replica of a batch separately, so the others are deleted although one fails its check.

**Not tried.** Verifying the whole batch before its first deletion.

**Test.** None. Thirteen simulated variants, with deficits of 20 to 64 MiB and a corrupt replica in half to five sixths of the blocks, did not show it.
