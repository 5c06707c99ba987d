# Bug 1442: The deleted partition of an upload counts as a change

**Found by** a model tester.

**Symptom.** After the selected partition of an upload was deleted and others remained, a repetition got `INPUT_CHANGED`.

**Cause.** An offer without a selected file had no selection, so all files were compared.

**Fix.** It has an empty selection, and the workers decide, as for an offer without files.

**Test.** `ExcludedPartitionIT.attachesAfterTheSelectedPartitionOfAnUploadIsDeleted`. It covers workers that see the directory; the tester's script covered workers that do not.
