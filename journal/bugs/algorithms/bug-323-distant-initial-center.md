# Bug 323: A distant initial center refuses or fails a job, depending on timing

**Found by** a model developer, from a model tester's lead.

**Symptom.** A k-means job with an initial center of 1e140 was reported to end as `REFUSED` or as `FAILED`.

**Cause.** Only the tasks of the first round checked the centers, and they run while the acceptance is being committed.

**Fix.** Admission applies the same check to the largest magnitude in the side input's statistics. Tasks keep it for jobs that earlier releases accepted.

**Cost.** The message no longer has the center's index.

**Test.** `InitialCenterScaleTest.admissionRefusesOnlyAnInitialCenterWhoseDistancesOverflow` failed without the fix.

**Script.** With real processes, 10 of 10 such jobs were refused, and one with 1e130 succeeded.
