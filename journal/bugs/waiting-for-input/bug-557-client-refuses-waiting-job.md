# Bug 557: A client's listing refuses a job that should wait

**Found by** a model tester.

**Symptom.** A waiting job was refused when the next export deleted the old parts during a client's listing, or while a side input was being replaced.

**Cause.** Both clients reported nearly every failure of a listing, and the catalog refused the job for it.

**Fix.** If the marker has changed during a failed listing, a client offers no main file. Otherwise it sends the marker with the failure, and the leader ignores both if that marker cannot end the wait.
No failure of a side input counts until the main input is offered.

**Tests.** `ConsumedMarkerTest.ignoresAClientsFailureToListAConsumedExport`, `OfferListerTest`, `test_seal.py`, and the two scripts.

**Cost.** For an awaited export that has a marker but cannot be listed, Python now leaves a refused job, as Java does, before it raises the same error.
