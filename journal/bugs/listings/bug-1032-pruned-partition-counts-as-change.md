# Bug 1032: An excluded partition counts as a change

**Found by** a model tester.

**Symptom.** After the exporter had added a partition that `--where` excludes, a repeated request id got `INPUT_CHANGED`.

**Cause.** A source's identity covered its listing before the partitions were pruned.

**Fix.** For shared storage and S3, the identity also has a digest of the selected files, and a repetition compares that. An input without selected files is gone. An offer has such a digest too ([bug 1331](bug-1331-growing-excluded-partition-refuses-job.md)), which covers uploads. If an offer without one differs, a worker that sees the same files digests the selected ones.

**Still open** for `worker://` inputs, where the refusal loses nothing. The listings of worker parts are also the evidence for lost disks, which needs every part.

**Tests.** `ExcludedPartitionIT.ignoresAnExcludedPartitionOfASharedInput` and `ignoresAnExcludedPartitionOfAnUpload`. `ignoresAnExcludedPartitionOfWorkerParts` is expected to fail.
