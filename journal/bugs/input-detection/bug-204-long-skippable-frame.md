# Bug 204: a skippable zstd frame of 100 bytes is refused

**Found by** a model tester of the latest input and output fixes.

**Symptom.** A valid file was refused as corrupt, with "Allocation error".

**Cause.** With static allocation, libzstd needs more memory for a skippable frame than it estimates. The test of bug 200 checked only the signature.

**Fix.** `ZstdInputStream` skips such frames itself, at any position and of any size.

**Tests.** Three of the four cases of `CompressedTextTest.skipsSkippableZstdFramesOfAnySize` failed first. The tester's script exits with 0.

**Cost.** None.
