# Bug 552: Load attempts fail on 1,000 workers without a fault

**Found by** a model tester, on real machines. **Open;** no fix was tried.

**Symptom.** Up to 1,781 load attempts of a night failed with `CLUSTER_UNAVAILABLE`, and were repeated.

**Probable cause.** The counted splits prove too small a first cap, so the first tasks all request grants. Those saturate the driver's thread, and `GrantClient` gives up after 20 s.

**Test.** The expected failure `LargeLoadTest.fewWorkersRequestAGrantAtTheStartOfAWideLoad` counts 828 requests from 1,000 simulated workers. The simulation charges no time for them, so it shows the requests but not the failures.
