# Bug 161: `cancel --request-id` fails on earlier clusters

**Found by** a model tester of the clients.

**Symptom.** On 1.0.0 and 2.0.0 it exited with 1 and cancelled nothing.

**Cause.** A regression of the fix of bug 75, whose new request those releases reject.

**Fix.** After that rejection, the command goes on to cancel each job.

**Tests.** `JobRemovalTest.cancelsJobsOnAClusterWithoutBatchCancellation` failed without the fix. The tester's script exits with 0.

**Cost.** None.
