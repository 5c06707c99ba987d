# Bug 238: a renamed copy with preserved times never ends a wait

**Found by** a model tester of reruns and outputs.

**Symptom.** The client saw a directory without a marker and was interrupted. A five-minute-old export was copied with `cp -a` and renamed into place. The job was refused when its wait expired; 2.0.0 ran it.

**Cause.** The fix of bug 162 trusts a marker's change time only in the directory that the client saw.

**Why it was left.** A worker finds an old marker in a directory that the client never saw, as in the wrong answer of bug 179. Comparing the parent's inode was considered, not built: the roots of unrelated file systems have equal inode numbers, so a late copy of the previous day's export would be read. A client that keeps running avoids the refusal.

**Tests.** `MarkerCheckerTest.acceptsAPreservedModificationTimeInADirectoryThatReplacedTheClients` was expected to fail.

**Closed.** [Sealed inputs](../../sealed-inputs.md) deleted the comparison with the client's directory.
