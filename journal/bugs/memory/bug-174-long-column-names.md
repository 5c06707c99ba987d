# Bug 174: Long column names crash workers

**Found by** a model tester of the limits.

**Symptom.** One k-means job on a pandas Parquet file with 4,096 names of 180 bytes ended a worker of 256 MiB with `OutOfMemoryError`. With 32 jobs, 80 bytes sufficed.

**Causes** (read, without a heap dump).

- An inspection had four copies of each name, and went into every load attempt and the manifest.
- Every driver received its inspection before it asked for the `ColumnBudget`, and the inspecting attempt was not charged.
- The `pandas` and `ARROW:schema` values, of up to 4 MiB, were copied several times by any number of tasks.
- Each element of a list column repeats the list's name, without a limit. The schema's limit counted characters, not bytes.

**Fix.**

- `InspectionCodec` stores each name once, and still decodes the layouts of earlier releases.
- The first inspection of a wide input returns only its estimate. The driver reserves that, and inspects again with a charged attempt.
- The `pandas` value is streamed, and the Arrow schema is decoded into one array. `MetadataPermit`, formerly for wide text only, also covers wide schemas and large values.
- The limit of 1 MiB counts UTF-8 bytes, and also applies to the expanded names of coordinates. Without that, 32 jobs with 3 MiB of Chinese names still crashed a worker.

A recovering driver still reads its input manifest, now at most about 3 MiB of names, before it reserves.

**Tests.** `HeapLimitsIT.queuesJobsWithTheLongestColumnNames` and `ParquetInputTest.limitsTheNamesOfListElements` failed without the fix. `InspectionCodecTest` covers the encoding.

**Scripts.** All jobs succeed with the tester's defaults and with `--job-count 32 --name-length 125`. So do 32 jobs on a narrow file with 3 MiB of `pandas` and 4 MiB of Arrow metadata, which crashed both workers before,
and 32 jobs with names of 256 bytes and initial centers.

**Cost.** An input with hundreds of columns is inspected once more. A worker parses one wide footer per 32 MiB of heap at a time. Two new refusals, which the changelog lists.
