# Bug 306: An export replaces a later result whose primary object has the same entity tag

**Found by** a model tester of the export fixes.

**Symptom.** A throttled or resumed rerun without `list_components` replaced a later job's primary object and deleted its components. Both succeeded.

**Cause.** An upload identified the object that it may replace by the entity tag alone, and equal bytes have equal tags.

**Fix.** The primary upload also logs that object's result digests. `ObjectUpload.canReplace` compares both when the upload is resumed, prepared and completed. A later result that equals the previous one in all tables still counts as unchanged. `If-Match` cannot compare metadata, so the check precedes the completion by one request.

**Tests.** `ExportOwnershipTest.equalEntityTagOfAnotherResultIsAReplacement` failed before the fix. The variants `parts` and `failover` of the tester's script exit with 0.

**Cost.** One more string in each logged primary upload. The overtaken job fails with `OUTPUT_CHANGED`.
