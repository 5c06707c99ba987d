# Bug 93: no alert fires for a dead coordinator or a night without any retained success

**Found by** a model tester of the operator's tools.

**Symptom.** `WinnowNodeDown` stayed silent for a dead coordinator, and so could `WinnowNightMissing`.

**Cause.** Both rules compared a metric that is absent in that state.

**Fix.** The first also tests Prometheus's `up`. The second looks back 26 hours, and fires if the cluster has run that long without the metric.

**Tests.** Two new scenarios in `alerts-test.yml` failed before the fix. The first scenario got a success, because it spans 31 hours. The tester's script no longer exists, so it was not rerun.

**Cost.** The rule assumes the scrape job name `winnow`, as in the file's example.
