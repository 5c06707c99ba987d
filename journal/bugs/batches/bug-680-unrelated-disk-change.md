# Bug 680: an unrelated mount change hides the deletion of a part

**Found by** a model tester who reviewed the fixes of repetitions and listings.

**Symptom.** After a mount under another input root had gone, a retry returned the old result, which included a deleted part.

**Cause.** `PartLossTable` kept only the time of a worker's disk changes.

**Fix.** It keeps their paths, and a job records the directory and the link targets of each holder's listing.

**Tests.** `DiskChangesTest.retainsThePathOfAConfirmedChange`.

**Cost.** Up to 8 changes per worker in the snapshot's header. Older ones merge into one that affects every path.
