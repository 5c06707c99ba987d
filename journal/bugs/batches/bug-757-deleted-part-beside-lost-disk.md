# Bug 757: a deleted part beside a lost disk counts as gone

**Found by** a model that read the comparison of repeated submissions.

**Symptom.** A worker lost one of its input disks, and a part on another was deleted as a correction. The repeated submission attached to the old result.

**Cause.** A job recorded one digest per worker, so any smaller number of unmodified files passed for the loss.

**Failed attempts.** Counts per subdirectory, and then [name sums per directory](bug-821-returned-disk-hides-deleted-part.md). Both inferred a part's disk from its path on the leader, so they gave up behind symbolic links, and above 8,192 parts. Giving up meant attaching.

**Fix.** The worker groups its parts by the mount of their real path (`DiskParts`). One rule remains: a submission attaches only if each group has its mount and its files, or is wholly missing together with its disk.
A mount that has returned explains no missing part, nor does a removed worker that joins again with its data directory and mounts. A listing of release 4.0.0 has no groups, so only the loss of all of a worker's parts is explained.

**Tests.** In `DiskChangesTest`, `explainsNoMissingPartBehindALinkToAnotherDisk` and `explainsNoMissingPartOfADiskThatHasReturned`, and `DiskInspectorTest.groupsTheNonEmptyPartsByTheDisksOfTheirRealPaths`.
On real processes, with links, with 8,303 parts and with a returned disk, the submission attaches after the unmount, and gets `INPUT_CHANGED` after the deletion.

**Cost.** One path and a few numbers per disk in each holder's listing and in the catalog, whatever the number of parts. An input with links takes one more lookup per part.
Parts that a new mount hides are a change, unless they are all of the input. The replacement then needs a seal, the exact `--min-records` or a new request id.
