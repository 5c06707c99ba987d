# Bug 757: a deleted part beside a lost disk counts as gone

**Found by** a model that read the comparison of repeated submissions.

**Symptom.** A worker lost one of its input disks, and a part on another was deleted as a correction. The repeated submission attached to the old result.

**Cause.** A job recorded one digest per worker, so any smaller number of unmodified files passed for the loss.

**Fix.** A listing also counts the worker's parts in each subdirectory of the input. Fewer parts than the unaffected subdirectories had are a change.

**Tests.** `DiskChangesTest.explainsNoMissingPartOfAnotherDisk`. On real processes, the submission attaches after one disk is unmounted, and gets `INPUT_CHANGED` after the deletion.

**Cost.** One name and count per subdirectory and holder in the catalog, for inputs of up to 8,192 parts.

**Still open.** [Bug 821](bug-821-returned-disk-hides-deleted-part.md) replaced the counts. The deletion still goes unnoticed behind symbolic links and above 8,192 parts. The workers would have to count their parts by mount.
