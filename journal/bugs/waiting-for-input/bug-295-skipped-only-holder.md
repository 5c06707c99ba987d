# Bug 295: with `--min-records`, a restart of the only holder refuses the job

**Found by** a model tester of the inputs and answers.

**Symptom.** The only holder of a `worker://` input was down for 15 s. The job got `INPUT_NOT_FOUND`, with almost an hour of `--wait-for-input` left.

**Cause.** `--min-records` lets the listing skip a down worker and compare the count after loading. An empty listing was refused before that comparison.

**Fix.** A worker is skipped for `--min-records` only once another has listed data, because the count cannot match otherwise. This also applies without `--wait-for-input`.

**Tests.** Both cases of `MergedListingTest.waitsForTheOnlyHolderDespiteMinRecords` failed first. The tester's script exits with 0. On a cluster, the job also succeeded if another worker had an empty part or only a header.

**Cost.** With a worker down, a mistyped path is refused only after `wait-timeout`, as it is without `--min-records`.
