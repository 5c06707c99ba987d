# Bug 693: a worker at its limit of open files reports "Mount point not found"

**Found by** a model tester.

**Symptom.** The worker was `DEGRADED` with "its disk fails: Mount point not found".

**Cause.** After a failed probe, `ProbeFile` looks up the block size again. The JDK reports an unreadable `/proc/mounts` with that message, which replaced the probe's own error.

**Fix.** If that lookup fails, the probe keeps its alignment and runs. The reason now ends in "Too many open files". The worker is still `DEGRADED`, because it cannot open a block either.

**Tests.** `ProbeFileTest.reportsTheErrorOfTheFileWhileTheMountTableIsUnreadable` fails without the fix. The script passes.

**Cost.** None.
