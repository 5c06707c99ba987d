# Bug 962: an unregistered worker fails a client for good

`FaultCampaignIT` failed in one of four runs, in a schedule with a reinstall and rotated addresses. A client got `STALE_EPOCH` with "The worker has catalog 0".

**Cause,** inferred from that message: an empty worker passed a client's request on before it had registered. The leader refused it like a request of another catalog, which no client repeats.

**Fix.** The leader still refuses such a request, but with `CLUSTER_UNAVAILABLE`. `CatalogHistoryTest` asserts that code. The race itself was not reproduced.
