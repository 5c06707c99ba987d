# Bug 249: repeated integers in Parquet are refused as row numbers

**Found by** a model tester of the inputs.

**Symptom.** k-means on measurements from 0 to 1023, in row groups of 1,024 rows, gave `INPUT_AMBIGUOUS`. Release 2.0.0 and the same rows in CSV succeeded.

**Cause.** Bounds with one integer for each row counted as row numbers, without a look at the values.

**Fix.** The first 4,096 values must also be distinct.

**Tests.** Two new cases of `LayoutAmbiguityTest.readsOrdinaryIntegerCoordinatesInBothFormats` failed without the fix. `refusesShuffledRowNumbersInParquet` covers the refusal. The tester's script exits with 0.

**Cost.** One more page is read for a column with such bounds.
