# Bug 722: a retry starts from a discarded result after a replacement with another output

**Found by** a model tester who reviewed the fix of bug 678.

**Symptom.** A replacement read a copy of `--previous` and succeeded without writing the first job's output. The original command then started from that output, and the changes fell from 194 rows to 2.

**Cause.** The catalog examined one predecessor, and only until its replacement had succeeded.

**Fix.** It examines every predecessor that it still has.

**Tests.** `JobReplacementTest.rejectsTheOverwrittenSideInputAfterReplacementsWithAnotherOutput`.

**Cost.** A side input that one job read, that its replacement did not, and that has changed for another reason is refused too. A copy under another name is accepted.
