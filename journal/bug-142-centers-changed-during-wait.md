# Bug 142: a waiting job is refused if its initial centers change during the wait

**Found by** a model tester of the inputs, in the check of the fixes of bugs 19 to 28 and 72.

**Symptom.** With a running client, 2 of 10 jobs ended with `INPUT_CHANGED`. Without one, the job ended with `UPLOAD_TIMEOUT`.

**Cause.** The offer of the centers from the wait stayed when the workers found the marker first.

**Fix.** The client lists again after such a release, and the catalog starts the load again with the new offer.

**Still open.** If the client has ended, the job waits for an upload of the old file and is refused. Reading the workers' file instead would bring back bug 25, because nothing shows that it is the client's. `ClusterCommandsIT.waitingJobWithoutAClientReadsCentersThatWereRewritten` is marked as expected to fail.

**Tests.** `InputMonitorTest.replacesTheSideFilesOfTheWaitAfterTheWorkersEndedIt` fails with the restart disabled. The tester's script exits with 0 with `--running-client`.

**Cost.** None.
