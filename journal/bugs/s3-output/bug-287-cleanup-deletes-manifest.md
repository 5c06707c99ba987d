# Bug 287: the cleanup of a failed export deletes a current manifest

**Found by** a model tester, in the check of the fix of bug 260.

**Symptom.** Ten seconds after its batch had ended, the manifest was gone.

**Cause.** The cleanup matched the `earlier_tables` that the fix of bug 237 had added.

**Fix.** That fix was undone.

**Tests.** `S3ReplacementIT.rerunOfARefusedJobKeepsTheManifestOfItsBatch` fails with that member. The tester's script exits with 0.

**Cost.** Bug 237 needed another fix.
