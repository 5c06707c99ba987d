# Bug 314: a batch deletes a file that an unreadable input links to

**Found by** a model tester, in the check of the fix of bug 291.

**Symptom.** The input mount returned EIO. The batch deleted the linked result, or moved the job's own centers.

**Cause.** A failed listing counted as one without links.

**Fix.** An I/O error leaves the input unresolved, like a stall. If it persists, the job's centers stay, and the batch deletes nothing from `_previous/`.

**Tests.** `LocalOutputTest.keepsEveryFileThatAnUnreadableInputMayLinkTo` and a Python test failed first. Both variants of the tester's script exit with 0.

**Cost.** Bug 304 now applies to such a mount too. `result` and both libraries replace no file while their job's input has the error.
