# Bug 1032: An excluded partition counts as a change

**Found by** a model tester.

**Symptom.** After the exporter had added a partition that `--where` excludes, a repeated request id got `INPUT_CHANGED`.

**Cause.** A source's identity covered its listing before the partitions were pruned.

**Fix.** For shared storage and S3, the identity also has a digest of the selected files, and a repetition compares that. An input without selected files is gone. A client's offer has all partitions, so if it differs, a worker that sees the same files digests the selected ones.

**Still open** for uploads and `worker://` inputs, where the refusal loses nothing. An offer has one sum of the change times of all files, and without it a part that was rewritten with the same size and modification time would attach to a stale result. The listings of worker parts are also the evidence for lost disks, which needs every part.

**Tests.** `ExcludedPartitionIT.ignoresAnExcludedPartitionOfASharedInput`. `ignoresAnExcludedPartitionOfAnUpload` and `ignoresAnExcludedPartitionOfWorkerParts` are expected to fail.
