# Bug 242: quarantined files exceed the input-fraction cap

**Found by** a model tester.

**Symptom.** A job that ran across the upgrade stored 1.2 times the cap on one machine.

**Cause.** A worker acknowledges the deletion of a file of 2.0.0, but [quarantines](bug-164-upgraded-catalogs.md) it.

**Attempts.** Charging those files like undeleted ones stalled the job: 5 of 6 runs on real processes had not ended after 120 s, and the sixth had
no cap. Deleting them would let the driver of an older or foreign catalog destroy a result with the same job id.

**Test.** `BlockQuarantineTest.acknowledgesTheDeletionOfACappedBlockOnlyIfItsFileIsGone` was expected to fail.

**Closed.** Quarantined files count against the cap until they are purged (`BlockQuarantineTest.chargesAQuarantinedFileToTheCapUntilItIsPurged`).
