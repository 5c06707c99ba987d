# Bug 205: ascending ids with gaps become a coordinate in Parquet

**Found by** the model that fixed bug 35, in its check of the remaining leads.

**Symptom.** k-means on the columns `patient,dose` was refused as CSV, but succeeded as Parquet, with the ids as a coordinate.

**Cause.** The inspection of Parquet read only the bounds in the footer, which show no order.

**Fix.** `ColumnSampler` reads up to 200 rows of each suspected integer column in the first row group, and both formats apply `RoleChecks.hasAscendingIntegers`.
That rule now covers 38 digits; with 18, it missed 64-bit ids in text too. Bounds with one integer for each row still refuse shuffled row numbers.

**Tests.** The four cases of `LayoutAmbiguityTest.refusesAscendingIdsWithGapsInBothFormats` failed first. Two further tests read ordinary integer coordinates.
On a cluster, a pandas file of 1M rows succeeds with 2.0.0, and is refused now.

**Cost.** One more page is read for each such column, and the inspection of a `.parquet` file reserves 9 MiB. A strictly ascending integer coordinate with an unknown name needs `--columns`.

## Small row groups and large pages

That fix took no sample from a first row group of fewer than ten rows, or from a page that needs over 9 MiB, so such ids still became a coordinate.

**Fix.** The sample continues in the next row groups for the columns that still ascend. An inspection whose page exceeds 9 MiB asks its driver to repeat it with the 64 MiB of a load.
Reserving 64 MiB for every inspection was rejected, because stalled inspections would then block other jobs.

**Tests.** Both cases of `ParquetInputTest.refusesAscendingIdsInAnyLayout` failed without the fix. `ClusterCommandsIT.samplesParquetPagesThatExceedTheFirstInspectionsMemory` covers the repetition.

**Cost.** A second inspection for such pages. As in text, the sample ends with the first part that has records.
