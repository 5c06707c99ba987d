# Bug 140: a waiting job reads the workers' older export in place of the client's

**Found by** a model tester of the inputs, in the check of the fixes of bugs 19 to 28 and 72.

**Symptom.** The client's directory had parts but no marker. The workers had a complete export of the previous day at that path, and the job read it.

**Cause.** A waiting client offered nothing, so no comparison took place.

**Fix.** The offer has `unfinished_export_millis`, and a marker on the workers that is over a minute older does not end the wait.

**Failed attempt.** Comparing the marker's inode change time missed a copy that had kept its modification times, as in the tester's script.

**Tests.** `MarkerCheckerTest.ignoresAMarkerFromBeforeTheClientsExport` fails with the comparison disabled. `OfferListerTest` and `test_client.py` expected no offer before the marker, and now expect one without files. The tester's script exits with 0.

**Cost.** A client that sees nothing at the path still leaves it to the workers, which is the documented use.
