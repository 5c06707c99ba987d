# Bug 284: five coordinators with intact disks report lost commits

**Found by** a model tester of the [fix of bug 15](bug-15-old-minority-disks.md), which caused it.

**Symptom.** After two starts with four of five coordinators, the fifth reported confirmed commits as lost, and the cluster stopped.
The recovery that the error named then lost confirmed jobs.

**Cause.** One of the four was down when the fifth acknowledged the first omission, and kept it. At the second start all four
inherited its obsolete log position. The fifth had applied later entries, which counted as proof of a loss.

**Fix.** An inherited position is no proof. Each member stores the position since which it has itself exchanged no entries with
the fifth. Whichever peer shared the fifth's applied entry has that entry or a later one there, unless its disk went back. A loss is
therefore proven only if all four report an earlier position. Members also remember the acknowledgements that they have seen, so an
acknowledged omission is not inherited. That alone fixes the reported case, but not an omission that only one member recorded.

**Tests.** Both tests of `StaleOmissionTest` failed with a proven loss before the fix. The test of a true loss in `DiskLossTest` now
waits until all four have recorded the omission. The script exits with 0.

**Cost.** A true loss stops the cluster only once all four have [answered](bug-320-loss-assessed-once.md), instead of three. It may also go unproven if one
of them got a new disk since the restart. The fifth is then `DEGRADED`.

**Left at the time.** If one member records an omission and is killed before the other three do, a second start without the fifth still makes the
fifth `DEGRADED` with a possible loss, until its archive is deleted. The cluster keeps running.
`StaleOmissionTest` had the expected failure. A running fifth also exits when that member returns. Two fixes were rejected by reading: dropping an
omission after which its holder stored no entry, and ignoring one that the other three do not share. Each can hide a real loss, because two
running members and one holder can elect a leader.

**Closed.** [Restarts without timeouts](../../restart-evidence.md) deleted the omission protocol and its tests.
