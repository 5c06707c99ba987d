# Bug 142: a waiting job is refused if its initial centers change during the wait

**Found by** a model tester of the inputs, in the check of the fixes of bugs 19 to 28 and 72.

**Symptom.** With a running client, 2 of 10 jobs ended with `INPUT_CHANGED`. Without one, the job ended with `UPLOAD_TIMEOUT`.

**Cause.** The offer of the centers from the wait stayed when the workers found the marker first.

**Fix.** The client lists again after such a release, and the catalog starts the load again with the new offer.

If the client has ended, nothing shows afterwards that the workers' file is the client's. So `SideInputProbe` asks every worker at the start of the wait. If all see the offered files with their change times, the catalog withdraws the offer. Centers that change before that check, or that some worker lacks, still need the client.

**Tests.** `InputMonitorTest.replacesTheSideFilesOfTheWaitAfterTheWorkersEndedIt` and `leavesSideFilesToTheWorkersOnlyIfAllSeeThem` fail with their parts disabled. `ClusterCommandsIT.waitingJobWithoutAClientReadsCentersThatWereRewritten` was expected to fail; it now waits for the check's event before it ends the client. The tester's script exits with 0, also with `--running-client`.

**Cost.** One request per worker and one log entry for each waiting job with local centers.
