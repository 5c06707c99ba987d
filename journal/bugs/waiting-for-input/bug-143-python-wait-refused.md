# Bug 143: Python refuses its waiting job when an export renames a part

**Found by** a model tester of the inputs, in the check of the fixes of bugs 19 to 28 and 72.

**Symptom.** Beside a stale marker, a part that vanished during the scan ended the job with `INPUT_UNREADABLE`.

**Cause.** `has_marker` let the `FileNotFoundError` pass.

**Fix.** A vanished entry means that the export is still running.

**Tests.** `test_reports_no_marker_while_an_export_renames_a_part` fails without the fix. The tester's script exits with 0.

**Cost.** None.
