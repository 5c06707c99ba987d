# Bug 1345: A backup fails without a reason if the leader's disk is nearly full

**Found by** a model tester of the operator's tools.

**Symptom.** With 3 MiB free and a catalog of 4.5 MiB, `cluster backup` ended with "Unexpected end of file from server".

**Cause.** The leader writes the file to its own disk first. The HTTP server took that `IOException` for a client that had disconnected.

**Fix.** It answers with `INSUFFICIENT_DISK` and the directory, which the command reports after its retries. The manual states the need for space.

**Test.** `BackupIT.namesTheDirectoryInWhichTheLeaderCannotWriteABackup`, and the tester's script.
