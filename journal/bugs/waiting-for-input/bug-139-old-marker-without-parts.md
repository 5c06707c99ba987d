# Bug 139: an old marker on a worker without parts ends the wait

**Found by** a model tester of the inputs, in the check of the fixes of bugs 19 to 28 and 72.

**Symptom.** The previous day's `_SUCCESS` on workers that had not yet written a dated file released the job, which read 1,000 of 3,000 rows.

**Cause.** The fix of bug 72 accepted a marker beside an absent file. A marker is compared with its worker's parts, and such a worker has none. A glob had the same gap.

**Fix.** Workers report their marker's time, and whether they have parts. The leader keeps waiting while the marker of a worker without parts is over an hour older than the newest. The usual minute would stall an export whose machines finish at different times.

**Tests.** `InputMonitorTest.ignoresTheOldMarkerOfAWorkerWithoutParts` fails with the comparison disabled. The tester's script exits with 0.

**Cost.** Exports that repeat within an hour are not told apart on such a worker.
