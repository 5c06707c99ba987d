# Bug 236: A manifest that is written during a completion has a wrong digest

**Found by** a model tester of the clients.

**Symptom.** A batch ended while S3 throttled another job's completion on one of its keys. Both exited with 0, and the manifest kept the old digest.

**Cause.** The export looked at the manifest only before its completion.

**Fix.** It looks again afterwards. A manifest that is written later is covered by the client's own comparison. The search is now for the object's name with another digest, because a successor driver does not know the old digest.

**Tests.** `S3OutputIT.deletesAManifestThatAppearsDuringItsCompletion` failed before the fix. The tester's script exits with 0.

**Cost.** Up to two more HEAD requests per job, and a second read of a manifest that stays.
