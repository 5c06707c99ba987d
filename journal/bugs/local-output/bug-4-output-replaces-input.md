# Bug 4: An output deletes or replaces an input

**Found by** the model tester of the clients area.

**Symptom.** `batch` deleted an input as an earlier result, and results replaced late inputs, S3 inputs and inputs with an extra table's name. By the manual, `batch` also deleted a user's own `NAME.components.csv` and the last good result of a failed job.

**Cause.** The check compared existing outputs with a listing of the input, and passed if that listing failed. The server compared only the primary key with the literal input. Files were deleted by name.

**Fix.** `InputSelection` matches each table's location against each input pattern, in the client and in the driver. `JobInputs` adds symbolic links. `batch` moves files to `_previous/` without overwriting any, and deletes one only if `WrittenFiles` has its size and modification time and its job has a new result. Digests were rejected as that proof, because they need a read of every old result, and a Parquet file's digest is that of its CSV form.

**Tests.** `LocalOutputTest` (23 of 24 cases) and `S3ReplacementIT.refusesATableThatItsInputSelects` failed before the fix. Its scripts exit with 0.

**Cost.** An output inside an input directory is refused. The manifest has the new member `tables`. Results of earlier releases stay in `_previous/` until the user deletes them. `winnow result` does not know its job's input, and makes no such check.

**Recurrence.** A job may replace its initial centers, and that exception was written for "the side input". When 4.0.0 added further ones, `--candidates sites.csv --output sites.csv` passed every check, as did a batch job named `sites`.
`nightly.py` had its own list of keys, without the new ones. Reading the clients showed both. `JobSpec.isEarlierResult` and Python's `EARLIER_RESULT_KEYS` now name the two exceptions, so a further side input is protected by default.
`LocalOutputTest`, `S3ReplacementIT`, `test_tables.py` and `test_nightly.py` have the cases.
