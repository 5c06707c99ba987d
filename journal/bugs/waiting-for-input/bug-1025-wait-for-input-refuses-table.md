# Bug 1025: A complete table waits for `_SUCCESS`

**Found by** a model tester.

**Symptom.** With `--wait-for-input`, a job on a table waited for `ROOT/_SUCCESS` until its deadline, even with an existing `--snapshot`. `batch --input-version` refused a table without a snapshot for the same marker, and named no remedy.

**Cause.** The marker was required before the listing, which alone recognizes a table.

**Fix.** With `--snapshot`, `TableWait` lets the existence of that version end the wait, and no consumed marker delays the job. The probe reads no commit or manifest, so a slow listing cannot exceed its timeout. Without a snapshot the marker is still required, because last night's version is complete too. The waiting status and the refusal say so, and name the remedies.

**Cost.** A probe that misses its marker on S3 takes up to three more requests, to recognize a table. If an Iceberg metadata file exceeds 128 KiB, only listings look for the snapshot, at intervals that grow to a minute.

**Tests.** `TableStoreTest.awaitsASnapshotInsteadOfAMarker`, and in `SealedInputIT`, `awaitsTheSnapshotOfATableOrElseItsMarker` and `namesTheRemedyForATableWithoutASnapshotInABatchWithAnInputVersion`. The last replaces a test that expected such a job to run, which would have read an unproven version.
