# Bug 47: Upload offers within every limit crash the coordinators

Found by the model testers of the security and stress areas.

## Symptom

About 53 loading jobs with offers of 1.4 MiB made each leader exit with `OutOfMemoryError`, also after restarts.

## Cause

Stored offers were limited by their file count, not their bytes, and entries that were not yet applied did not count.

## Fix

The [catalog's budget](bug-45-catalog-columns.md) charges each offer with its compressed and its encoded size, from before it is logged until
its job is accepted or ends. An offer is compressed as soon as it is parsed. Logging one makes several copies, so a request of over 256 KiB
keeps the permit for large requests until it has committed. With no worker up, an offer is limited to the largest listing of any worker size.

## Cost

Requests of over 256 KiB commit one at a time. A coordinator of 256 MiB queues 24 offers of 1.4 MiB; further ones get 503.

## Tests

`CatalogBudgetTest.chargesOffersBeforeTheyAreAppliedAndUntilTheirJobsEnd` and the `OFFERS` case of `CatalogHeapTest` failed with the budget and
packing disabled. No test covers the longer hold of the permit.

## Scripts

`security/offer_coordinator_crash` and `stress/upload_offer_memory` pass.
