# Bug 257: a Parquet page without its final padding is refused

**Found by** a model tester of the inputs, as a lead from reading.

**Symptom.** A page that ends with its last bit-packed value gave `INPUT_MALFORMED`, although PyArrow reads it.
According to their trackers, fastparquet wrote such dictionary indexes (dask/fastparquet#979), as did Polars (pola-rs/polars#13883), and parquet-go writes such deltas (ClickHouse/ClickHouse#99857).
No affected release was run. The test file came from fastparquet 2026.9.0 with its padding removed, and release 2.0.0 refuses it.

**Cause.** `PageInput` required the bytes of a whole group of 8 or 32 values.

**Fix.** It returns how many values the page has, and the decoders refuse only the use of a missing one.

**Tests.** The four cases of `UnpaddedPageTest` failed without the fix. On a cluster, that file gives the same result as its CSV copy.

**Cost.** One comparison for each delta, which was not measured.
