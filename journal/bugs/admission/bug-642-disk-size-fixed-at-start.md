# Bug 642: Admission uses the disk space of each worker's start

**Found by** a model tester.

**Symptom.** After other files had filled the disks, a job was accepted and failed. After space had been freed, jobs were refused until the workers restarted.

**Cause.** The leader and the drivers used `WorkerInfo.diskBytes`, which a worker measures once.

**Fix.** The leader uses the last heartbeats, and makes the decisions that the drivers made. `ReserveDisk` therefore carries the size and replica count of the input, as appended components.
A job that would fit the registered sizes waits for `wait-timeout` before its refusal, since the space may return. A small job reserves nothing, but is checked against the present sizes too.
A driver still refuses a load that is already blocked, by the larger of each registered and reported size.

**Cost.** The reservation of a small job makes a few more passes over the workers on the leader. It has no new message.

**Tests.** `ReplicaAdmissionTest.refusesAJobAfterOtherFilesHaveFilledTheDisks` and `acceptsAJobOnceSpaceHasBeenFreed` fail without the fix. Both variants of the script pass.
