# Bug 267: the first coordinator to get its disk stays down

**Found by** a model that followed a tester's lead.

**Symptom.** Three coordinators started without their disks, which were mounted one after another. The first restarted on its real log, met a
majority with another, and exited with 2. Under the restart rule of the systemd unit it stayed down, and a restart of three needs all.

**Cause.** Status 2 means that a restart cannot help, but here it does once the others have their disks.

**Fix.** That exit has status 1. Another race showed in a test run: a flush in a replaced directory reported a missing file. It now reports the replacement.

**Test.** `CatalogHistoryTest.refusesACoordinatorWithAnUnrelatedLogAndChangesNeitherLog` required the exception of status 2, and now excludes it.
On real processes all three now run, and the result is intact.

**Cost.** systemd restarts a coordinator with an obsolete log every 2 s. It takes part in no election.
