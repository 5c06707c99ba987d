# Bug 1472: Another condition replaces an upload whose excluded partitions have changed (open)

**Found by** a model tester of the fix of bug 1441.

**Symptom.** After `day=3` was added, `--retry-failed --where 'day = 2'` replaced an uploaded job on `day = 1`, instead of reporting `REQUEST_ID_CONFLICT`. The new result is right, and the earlier one stays downloadable.

**Cause.** The offer's selection is that of the new condition, so `AttachmentCheck` compares all offered files.

**Not tried.** Selecting from the offered files with the job's own conditions.

**Test.** `ExcludedPartitionIT.replacesNoUploadForAnotherConditionAfterAnExcludedPartitionIsAdded` is expected to fail.
