# Bug 1142: step 4 of a restore also confirms changed disks

**Found by** a model tester of the operator's procedures, by reading; reproduced on real processes.

**Symptom.** A worker had an unconfirmed disk change. `cluster confirm-workers`, which the restore requires once every worker is listed, cleared it, and with it the refusal of `worker://` inputs that may lack parts.

**Cause.** One command makes two statements: that every worker is listed, and that no changed disk has lost a part. Each procedure has the operator check only one.

**Fix.** The log entry is rejected if both statements are due, unless the request has `--changed-disks`. Either alone needs no option, and entries of earlier releases replay as before.

**Rejected.** Confirming the list with the first call and the disks with the second. The client's retry after a lost response would be that second call.

**Test.** `CatalogRecoveryTest.keepsADiskChangeIfOnlyTheListOfWorkersIsConfirmed` failed before the fix.

**Cost.** A restore with a changed disk needs the option.
