# Bug 363: a slow holder delays repairs even if it is drained

**Found by** a model tester, in the check of the fix of bug 229.

**Symptom.** With one holder at 2 s per read and a second one dead, 40 results regained three replicas after about 80 s. Before that fix a drain reduced it to 31 s.

**Cause.** A repair reads a draining replica if only one other has been verified.

**Left at the time.** No fix was tried. That comparison keeps a drain from copying a foreign block, which is worse.

**Tests.** `ResultRepairTest.copiesAHealthyReplicaWithoutWaitingForADrainingHolder` was expected to fail.

**Closed.** [Block checksums](../../block-checksums.md) replaced the comparison of replicas, and that test passes.
