# Bug 128: Files with one size and modification time are taken for the same

Found by a model's review of the documented limits.

## Symptom

The workers had another file with the name, size and modification time of the client's, and the job read theirs. A job also mixed two versions if such a file replaced a part during the load or upload, or if the workers had such files at one plain path.

## Cause

Those three values were the whole comparison, and tools such as `tar` and `rsync` set modification times.

## Fix

An equal inode change time proves that a file is the same. Another one proves nothing, because a hard link or `chmod` changes it too, so it never refuses a job by itself.

- The offer has the sum of its files' change times. If the listing worker has another sum, the client uploads. Python, which cannot offer over 50,000 files, sends only the sum, and another sum then refuses the job.
- A listed version includes the change time. If a reader finds another one, the load starts again without change times. `LoadComparison` then repeats the inspection and every load task on one copy of each file, stores nothing, and compares the digests.
- A client that finds another change time during its upload sends a new offer. The catalog discards the load for an offer with another sum, which also covers a resumed upload.

Rejected: refusing every other change time, which refuses ordinary inputs, and a checksum of every input, which doubles all reads.

Not detected: content that changes and changes back between the two reads, and a file system that reports no true change times.

## Tests

`InputListerTest.rejectsACopyWithTheSizeAndModificationTimeOfTheClientsFile` and Python's `test_offers_the_change_times_of_its_files` failed without the first part. `ChangeTimeScenarioTest`, `RepeatedSubmissionTest.discardsTheLoadOfFilesWithOtherChangeTimes` and both clients' tests of a repeated offer failed with their parts disabled.

A script that gives both clients another file through a bind mount gets the wrong weight on release 2.0.0, and the right one now. Another script changes 12 parts while 3 workers are paused. Release 2.0.0 mixed two versions for `worker://` parts, an upload, a resumed upload and different copies. Now the copies are refused, and the others give the new version's result. Equal copies and `chmod` succeed.

## Cost

One more `stat` per listed file and per read split. After a change of metadata, the load or upload starts again. The second read of a plain path runs on one worker, also in every job on the workers' own copies, or on a mount whose change times differ between hosts. If the client sees such files too, it uploads them.
