# Bug 336: `RESULT_LOST` denies intact replicas after a restart

**Found by** a model tester of the core.

**Symptom.** For 18 s after the holders were up with read errors, the reason said that no answering worker had an intact replica.

**Cause.** A new leader waited 30 s before it committed an outcome with unreadable holders, even if the loss was already reported.

**Fix.** It waits only before the first report.

**Tests.** `ResultRepairTest.namesTheUnreadableHoldersOfAReportedLossWhenTheyReturn` failed first. The tester's script exits with 0.

**Cost.** None.
