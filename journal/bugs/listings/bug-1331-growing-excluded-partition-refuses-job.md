# Bug 1331: A growing file in an excluded partition refuses the job

**Found by** a model tester.

**Symptom.** Client and workers shared a directory, and a logger appended to today's partition. A job with `--where` on yesterday's was refused with "changed during the upload", and a repetition got `INPUT_CHANGED`.

**Cause.** The client's offer, with its one sum of change times, was compared with the workers' listing before either was pruned. The difference started an upload of all partitions.

**Fix.** An offer also has a digest of the selected files, which the driver, the catalog and a repetition compare. Only those files are uploaded. The Java client computes the digest with the server's code, so it now depends on FastDoubleParser.
The Python client sends each file's change time, and the coordinator prunes. A sealed input has no such digest.

**Rejected.** Offering only the selected files: stored jobs of release 4.0.0 have the digest of all files, and would no longer attach.

**Still open** for a Python client whose files and change times exceed one request, which sends only the sum of all. No expected failure covers that.

**Tests.** `ExcludedPartitionIT.ignoresAGrowingFileInAnExcludedPartition`, `RepeatedSubmissionTest.comparesOnlyTheSelectedFilesOfALoadingJob`.
