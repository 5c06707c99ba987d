# Bug 304: a job with hung centers keeps its earlier result in place

**Found by** a model tester, in the check of the fix of bug 292.

**Symptom.** While the mount of its initial centers hung, its tables of the previous night stayed beside the other jobs' new ones. There was no manifest.

**Why it stayed open in 3.0.0.** Until the mount responds, the centers may be a link to that result. Moving it was the first fix of bug 235, and lost the centers (bug 268).

**Fix.** See [resubmission](../../resubmission.md#related-findings).
