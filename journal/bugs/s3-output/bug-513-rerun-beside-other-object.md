# Bug 513: a rerun succeeds beside a foreign or absent object

**Found by** a model tester.

**Symptom.** `run` and `nightly.py` exited with 0 after the object was replaced or deleted. A rerun of `nightly.py` that could not reach the cluster put a superseded file back under its name.

**Cause.** Only `batch` compared the objects. `nightly.py` restored every renamed result before it submitted.

**Fix.** `AttachmentCheck` has a worker compare them, for every client, and `batch` keeps only the check before its manifest. `--retry-failed` does not export again, because that could overwrite a later night. `nightly.py` restores only a result that its job reads, and renames it again after any error.

**Tests.** `S3ReplacementIT.repeatedRunReportsADeletedCopy` and `test_failed_rerun_restores_no_superseded_result`. All three scripts exit with 0.

**Cost.** One `HEAD` per table at each attachment, which now fails while S3 is unreachable.
