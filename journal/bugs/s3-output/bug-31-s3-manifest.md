# Bug 31: The manifest in S3 describes other objects

**Found by** the model tester of the clients area.

**Symptom.** A repeated batch listed replaced or deleted objects, and a throttled one left the earlier manifest.

**Cause.** The client trusted an old `SUCCEEDED`, and took any failure for missing access.

**Fix.** `ExportedObjects` compares each object's digest before the manifest is written. Only denied access lets a batch run without a manifest. For that case an export deletes a manifest that has the digest of an object that it replaces.

**Tests.** The four batch tests of `S3ReplacementIT` failed before the fix. Its scripts exit with 0.

**Cost.** One HEAD request per table. A repeated batch needs `s3:GetObject`. No lock covers a prefix, so a writer between the comparison and the manifest's PUT goes unnoticed.
