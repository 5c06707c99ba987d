# Bug 298: row numbers outside the sample become a coordinate

**Found by** a model tester as two leads, which the fixing model confirmed on a cluster.

**Symptom.** k-means on `patient,dose` used `patient` as a coordinate if it held shuffled DECIMAL(20,0) row numbers in Parquet, or ascending ids whose first part had three rows.

**Cause.** The bounds of binary decimals were ignored, and the sample ended with the first part that had a record.

**Fix.** `StatisticsSample` decodes those bounds. After a first part or row group of fewer than ten rows, the role checks also run on the largest part.

**Tests.** `LayoutAmbiguityTest.refusesShuffledDecimalRowNumbers` and `refusesAscendingIdsAfterAShortFirstPart` failed without the fix. The cluster now refuses both inputs.

**Remainder.** If every part had under ten rows, the ids still became a coordinate. `AscendingFields` now continues the sample in the next parts while one of the first 32 candidate columns ascends.
`refusesIdsThatAscendAcrossShortParts` failed first. A cluster accepted 60 parts of five rows before, and now refuses them.

**Cost.** Such an inspection opens the largest part, and up to 200 more while a column ascends.
