# Bug 1329: The directory `city=NULL` of a vertex table is a city

**Found by** a model tester of the clients. The fix of bug 514 had missed it.

**Symptom.** `--different city` paired sites of an unknown city with any others. The same rows in one CSV file were refused.

**Cause.** Only `FieldParser` knew the spellings of null, and a partition's value does not pass through it.

**Fix.** `ValueParser` has that check, and `PartitionWriter` applies it unless a table's metadata has confirmed the value.

**Test.** `SideTableTest.readsANullMarkerInADirectoryAsAMissingValue` failed without the fix.
