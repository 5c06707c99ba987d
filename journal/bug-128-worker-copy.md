# Bug 128: A worker's file is read in place of the client's

Found by a model's review of the documented limits.

## Symptom

The workers had another file with the name, size and modification time of the client's, and the job read theirs.

## Cause

Those three values were the whole comparison, and tools such as `tar` and `rsync` set modification times.

## Fix

The offer has the sum of its files' inode change times, which a copy cannot keep. If the listing worker has another sum, the client uploads.

**Still open:** a rewrite during loading that keeps the size and modification time, and workers that have such different files among themselves. Putting the change time into every version would detect both. It was rejected, because a new hard link or permission changes that time too: ordinary inputs would be refused, such as those that the fault campaign links while other jobs load them. A checksum would need a second read of the whole input.

## Tests

`InputListerTest.rejectsACopyWithTheSizeAndModificationTimeOfTheClientsFile` and Python's `test_offers_the_change_times_of_its_files` failed without the fix. `LocalInputTest.detectsAChangeThatKeepsTheSizeAndModificationTime` is expected to fail. A script that gives both clients another file through a bind mount gets the wrong weight on release 2.0.0, and the right one now.

## Cost

One more `stat` per file on the client and on one worker. Copies on the workers' disks, and a mount whose change times differ between hosts, now lead to an upload.
