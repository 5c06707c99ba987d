# Bug 299: a tiny coordinate fails a job with a distant initial center

**Found by** a model tester as a lead, which the fixing model confirmed on a cluster.

**Symptom.** With one coordinate of 1e-200 and an initial center at 1e30, an accepted job failed with `INPUT_LIMIT_EXCEEDED`.

**Cause.** A regression of the fixes of bugs 180 and 203. They scale an input with tiny values up, which left a factor of only 2^72 for initial centers.

**Fix.** `InputStatistics` has the largest magnitude of the side input as an appended component, and `PointSpace` scales up only as far as that allows.

**Tests.** `InitialCenterScaleTest` failed without the change of `PointSpace`. The job now succeeds on a cluster; only that run covers the driver's part.

**Cost.** A center over 2^64 times the largest coordinate narrows the range of tiny values by its excess.
