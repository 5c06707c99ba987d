# Bug 78: a coordinate named `point_count` gave duplicate result columns

**Found by** a model tester of the clients.

**Symptom.** pandas and polars refused the Parquet result.

**Cause.** `ReportTask` put the input's names beside its own without comparing them.

**Fix.** A coordinate whose name is taken gets the first free suffix of `_1`, `_2` and so on (`Column.renameDuplicates`). That also covers an input with two equal names.
`verify` and `--initial-centers` accept both the new and the earlier names. Refusing was rejected, because no option renames a column.

The algorithm's version stays. No round's output changes, and the names are set once, at publication, so a resumed job has the result of a new one.

**Tests.** `ResultColumnsTest`, which was marked as expected to fail, and three cases of `InitialCentersTest.readsResultWithRenamedCoordinates` fail without the fix. The script exits with 0.

**Cost.** The header, and so the digest, of such a result changes.
