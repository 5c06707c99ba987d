# Bug 511: a repeated request id returns an old result

**Found by** a model tester; partly known as K15.

**Symptom.** A submission attached after a column rename, after a part was added on a silent worker, after a skipped copy was rewritten with equal size, and after a correction of an unsealed side input beside a sealed main input.

**Cause.** Only data files were compared, silence counted only for holders, a skipped copy was compared by name and size, and the input version exempted every location.

**Fix.** A `SourceIdentity` has a digest of the table's schema. Every worker, or one of its machine with the same parts, must answer unless a new job could skip it. Seals and input options apply only to the main input. A skipped worker reports the age of its newest file, and a file that is younger than the job is a change. Checksums were not built: they would read the whole input at every repetition after one skip. An age needs no agreement between clocks.

**Tests.** `SourceComparisonTest.comparesUnsealedWorkerParts` and `comparesTheSchemaOfATable`. All four scripts exit with 0.

**Cost.** An unsealed `worker://` job cannot be repeated while a machine is down; `winnow wait` and `winnow result` still reach it. A table job of 4.0.0 has no schema digest, and gets `INPUT_CHANGED`. A change of a skipped copy before the acceptance and within 1 s of the job's start is not seen.
