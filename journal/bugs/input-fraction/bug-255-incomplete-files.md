# Bug 255: an incomplete file whose unlink fails is not charged against the cap

**Found by** a model's reading of the fix of bug 196. It was shown in the storage tests only.

**Symptom.** A worker's listing omitted an aborted writer's file of up to 190,000 records that it could not delete.

**Cause.** The queue of failed unlinks kept only the size of such a file.

**Fix.** A task's writer knows whether its records are capped, and its file is reported with their count. The driver charges an incomplete copy the size of its block.

**Limit.** A successor driver does not know the size of a block that was never committed and has no complete replica, so it charges nothing for an incomplete copy of one.

**Tests.** `FileErrorTest.reportsTheCappedRecordsOfAnIncompleteFileThatCannotBeDeleted` and `BlockTableTest.chargesAnIncompleteCopyTheSizeOfItsRetiredBlock` failed without the fix.

**Cost.** One more component in `WritePages`.
