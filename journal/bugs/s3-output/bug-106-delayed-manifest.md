# Bug 106: a delayed manifest describes another batch's objects

**Found by** a model tester of the clients, in the first check of the fixes of bugs 31 and 32.

**Symptom.** S3 throttled one batch's manifest while a second batch ran. Both exited with 0, and the first manifest replaced the second.

**Cause.** The client compared the objects, and then wrote unconditionally, with retries.

**Fix.** It creates the manifest with `If-None-Match`, and compares the objects again afterwards until nothing has changed. A batch that was overtaken leaves the other's manifest.

**Tests.** `S3ReplacementIT.delayedManifestDoesNotDescribeReplacedObjects` failed before the fix. `MockS3Server` now honors that condition on a PUT. The tester's script exits with 0.

**Cost.** A second HEAD request per table.
