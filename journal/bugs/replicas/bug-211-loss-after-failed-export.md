# Bug 211: The lost result of a failed export is not reported

**Found by** a model, from a lead. It was shown only in the leader's test harness.

**Symptom.** The catalog recorded no `RESULT_LOST` after every replica was deleted. Downloads, `cluster check` and `winnow_results_lost` depend on that record.

**Cause.** The loss was stored as the job's reason, which a `FAILED` job needs for its failure.

**Fix.** `Outcome` has a new component for it. `FinishRepair` has a new flag, so that records of earlier releases apply as before.

**Cost.** One appended component in each of two stored records. The job's status still shows the export's reason.

**Test.** `ExportLifeCycleTest.reportsTheLostResultOfAFailedExportUntilAReplicaReturns` failed with the fix disabled.
