# Bug 602: A successor accepts a job that cannot run beside stopped workers

**Found by** a model tester.

**Symptom.** The driver and one worker on each of five machines died during the load. The successor accepted the job, which failed after `wait-timeout`.

**Cause.** Under a cap, a machine with a worker that the driver has never listed counts as full. The plan reserved only one such machine.

**Fix.** Plans for the workers that are up reserve all of them, also when they repeat the plan of an earlier driver. The job waits before its acceptance, and the wait names those workers and `cluster remove`.

**Tests.** `StoppedWorkerCapTest.successorAcceptsNoJobThatNeedsTheMachinesOfUnlistedWorkers` fails without the fix. The script requires success and so still exits with 1: its job is now refused before the acceptance, because the cap leaves it three machines.
