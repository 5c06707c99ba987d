# Bug 332: a batch survives `cancel` after 32 repetitions

**Found by** a model tester who recorded clients' requests.

**Symptom.** `cancel --request-id` exited with 0, but the running batch submitted 272 more jobs.

**Cause.** A batch's entry keeps 32 run ids, and an unknown run counted as not cancelled.

**Fix.** A run that a full list lacks is older than all listed ones, so it is cancelled if the oldest is.

**Tests.** `BatchStatusTest.cancellationStopsARunWhoseIdWasEvicted` failed first. The tester's script exits with 0.

**Cost.** None. The opposite order remained as bug 341.
