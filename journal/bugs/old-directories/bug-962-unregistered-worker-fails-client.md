# Bug 962: an unregistered worker fails a client for good

`FaultCampaignIT` failed in one of four runs, in a schedule with a reinstall and rotated addresses. A client got `STALE_EPOCH` with "The worker has catalog 0".

**Cause,** inferred from that message: an empty worker passed a client's request on before it had registered. The leader refused it like a request of another catalog, which no client repeats.

**Fix.** The leader still refuses such a request, but with `CLUSTER_UNAVAILABLE`. `CatalogHistoryTest` asserts that code. The race itself was not reproduced.

## Bug 1101: a directory of another catalog

**Found by** a tester of that fix, who also reproduced 962 on real processes. A worker that started on the directory of another catalog, without jobs, failed downloads with `STALE_EPOCH` until it had joined.

**Cause.** Only catalog 0 was retryable. That is also the id of every catalog from before release 3.0.0, whose drivers must stop at once.

**Fix.** The request selects the code: a download is retryable, and all others get `STALE_EPOCH`. `CatalogHistoryTest` asserts both for both ids.
