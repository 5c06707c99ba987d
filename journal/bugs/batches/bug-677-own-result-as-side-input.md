# Bugs 677, 678 and 684: a replacement still starts from the result that it discards

**Found by** a model tester who reviewed the fixes of repetitions and listings.

**Symptom.** A retry published empty changes or other centers if its side input was a directory or glob (677), if the replaced job had used a copy (678), or if the result was written while the replacement waited (684).

**Cause.** The checks covered only a single file at the replaced job's own location, at the time of the submission.

**Fix.** Clients compare every file of the replacement's `previous` or `initial_centers` with the result, and the catalog compares its location with the S3 output. While a job that uses a copy has not succeeded, the catalog checks the job before it too. A pending replacement keeps the digests of its first offer, and is refused if it has listed other files.

**Tests.** `ResubmissionIT.retryRecognizesItsResultInADirectoryAndAfterAReplacement`, and in `JobReplacementTest`, `rejectsTheOverwrittenSideInputAfterAReplacementWithACopy` and `acceptsOnlyTheLocalSideInputThatTheClientHasCompared`.

**Cost.** Such a replacement downloads the replaced result once. To start from a copy of that result takes a new request id. A repetition does not attach if the side input selects other files beside the output.
