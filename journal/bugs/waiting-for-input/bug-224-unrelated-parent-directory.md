# Bug 224: An unrelated parent directory keeps a single file waiting

**Found by** a model tester, in the check of the fix of bug 201.

**Symptom.** Only the workers had the file and its five-minute-old marker. The client had a recently modified directory at the parent's path, and the job was refused when its wait expired. Release 2.0.0 ran it.

**Cause.** It is bug 202 for a single file. That directory equals the one of bug 201, whose export has just removed its file and marker.

**Why it was left.** Undoing the fix of bug 201 would restore a wrong answer, and the refusal names its remedy. The expected failure of bug 202 tested the same comparison.

**Closed.** [Sealed inputs](../../sealed-inputs.md) deleted the comparison with the client's directory.
