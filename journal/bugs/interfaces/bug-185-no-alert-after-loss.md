# Bug 185: no alert fires while the cluster has stopped for a lost catalog

**Found by** a model tester of the operator's tools.

**Symptom.** All coordinators started on empty directories, and rejected every worker and submission. No rule of `alerts.yml` fired within 2 hours.

**Cause.** No metric showed the rejections. The empty catalog had no down worker and no lost result.

**Fix.** The leader exports `winnow_catalog_loss_detected`, and `WinnowCatalogLost` fires when it has been 1 for 2 minutes.

**Tests.** A new scenario in `alerts-test.yml` failed before the fix. `CatalogHistoryTest` asserts the metric during a loss and after its recovery;
those assertions were not run without the fix.

**Script.** It exits with 0.

**Cost.** None.
