# Bug 552: Load attempts fail on 1,000 workers without a fault

**Found by** a model tester, on real machines at release 4.0.0.

**Symptom.** Up to 1,781 load attempts of a night failed with `CLUSTER_UNAVAILABLE`, and were repeated.

**Cause.** The counted splits proved too small a first cap, so the first tasks all requested grants. Those probably saturated the driver's thread, and `GrantClient` gives up after 20 s.
[The larger count](../../where-the-time-goes.md#the-loads-cap) proved a cap for one task per slot. But a slot's second task is queued at once, with a grant under the same cap, and its machine then refused its blocks.

**Fix.** `CountPolicy` counts for both tasks. A load of 10B rows on 1,000 simulated workers counts 150 of its 4,032 splits instead of 75, and requests no grant instead of 906.

**Test.** `LargeLoadTest.fewWorkersRequestAGrantAtTheStartOfAWideLoad`, which was an expected failure. The simulation charges no time for requests, so it shows them but not the failures.
Those were never reproduced: three nights of commit b6e0910d on 1,000 real workers, with at most one large load task per slot and job, had none. 2,000 workers were not run again.
