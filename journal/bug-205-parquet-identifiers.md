# Bug 205: ascending ids with gaps become a coordinate in Parquet

**Found by** the model that fixed bug 35, in its check of the remaining leads.

**Symptom.** k-means on the columns `patient,dose` was refused as CSV, but succeeded as Parquet, with the ids as a coordinate.

**Cause.** The inspection of Parquet read only the bounds in the footer, which show no order.

**Fix.** `ColumnSampler` reads up to 200 rows of each suspected integer column in the first row group, and both formats apply `RoleChecks.hasAscendingIntegers`.
That rule now covers 38 digits; with 18, it missed 64-bit ids in text too. Bounds with one integer for each row still refuse shuffled row numbers.

**Tests.** The four cases of `LayoutAmbiguityTest.refusesAscendingIdsWithGapsInBothFormats` failed first. Two further tests read ordinary integer coordinates.
On a cluster, a pandas file of 1M rows succeeds with 2.0.0, and is refused now.

**Cost.** One more page is read for each such column, and the inspection of a `.parquet` file reserves 9 MiB. A strictly ascending integer coordinate with an unknown name needs `--columns`.
A page that cannot be decoded in 9 MiB gives no sample, nor does a first row group of fewer than ten rows.
