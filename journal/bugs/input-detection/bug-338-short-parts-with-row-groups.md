# Bug 338: ids in short Parquet parts with several row groups become a coordinate

**Found by** a model tester, in the check of the fix of bug 298.

**Symptom.** A job on 60 parts of five rows in two row groups each used the ascending ids as a coordinate.

**Cause.** The sample across parts took only files with one row group.

**Fix.** It reads all row groups of a short part.

**Tests.** `ParquetInputTest.refusesAscendingIdsInShortPartsWithSeveralRowGroups` failed first. The tester's script exits with 0.

**Cost.** None.
