# Bug 45: Retained wide k-means jobs crash every coordinator

Found by the model testers of the stress and security areas.

## Symptom

After 192 to 319 succeeded jobs of 4,096 dimensions, coordinators of 256 MiB exited with `OutOfMemoryError`, and again while they
replayed the log.

## Cause

The catalog kept each job's column names as separate strings, about 230 KB per job. Its limits counted jobs and files, not bytes.

## Fix

`JobEntry` holds reported columns, selected columns and offered files as a `PackedList`: compressed on the heap, and stored and sent
like any list. So an existing catalog shrinks while it is decoded, and loses nothing. A snapshot's health events share their strings again.

`CatalogBudget` replaces the totals of options and files. It charges each job's estimated heap, the entries that are not yet applied and
the job's expected growth against 3/7 of the leader's heap. Only the leader decides; applying a record tests nothing.

- Submissions may fill 7/8. Beyond that they get 503, or 413 if finished jobs alone fill it.
- An acceptance that does not fit refuses the job. A driver now also ends its job when an entry is too large for the log, which it used to retry.
- Once inline manifests take another 1/8, drivers store further ones in blocks.
- A driver's reason is cut to its first and last 2,048 characters, because it may quote the input.

Reserving 32 KiB for each planned round was rejected: it would limit a cluster to about 200 running jobs.

A result's block list is charged only after its publication, which is never refused. Running jobs with very large results can therefore
exceed the budget by their manifests, at most 1 MB each.

## Cost

Column names are decompressed for each status. The leader sums cached charges over all jobs for each submission and driver request.

## Tests

`CatalogHeapTest` replays and reopens four kinds of catalog in a JVM of 24 MiB, and compares the estimate with the measured heap, which was
within 4% for columns and events. `CatalogBudgetTest` covers each rule, and `FullCatalogTest` the driver's reactions. All failed with packing
and the budget disabled, except the test of the stored form. `JobLifeCycleTest.limitsTheTotalSizeOfLargeOptions` asserted the removed total
of 2 MiB; its successor in `CatalogBudgetTest` asserts the same behavior against the budget.

## Scripts

`stress/catalog_column_names` and `security/retained_columns_coordinator_crash` pass.

In an adapted copy, release 2.0.0 ran until two coordinators had crashed, after 183 results. This release opened those directories with 186 jobs,
and the 183 had the same columns and results. It then ran such jobs up to the 1,050th. Jobs with random column names got 413 after the 1,134th.
No node exited, and the largest coordinator peaked at 198 MiB.
