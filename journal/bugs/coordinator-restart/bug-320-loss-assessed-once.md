# Bug 320: a simultaneous start leaves a real loss unproven

**Found by** a model tester, in the check of the fix of bug 284.

**Symptom.** After the loss of bug 15, all five coordinators started together. In 3 of 5 runs the fifth marked its archive as a possible loss, which makes it `DEGRADED` but does not stop the cluster.

**Cause.** The proof needs all four peers, and is attempted only at the start.

**Fix.** Members keep their latest omission after its acknowledgement. While its loss is only possible, the fifth compares its archive with
those records every 2 s, and marks the loss as proven once all four show it. They must name the same restart, because an earlier disk of the
fifth may have acknowledged an older one.

**Tests.** `DiskLossTest.provesALossOnceTheLastPeerAnswers` failed before the fix. It now also asserts that the loss was at first only
possible, and waits for the next assessment.

**Script.** All of 8 runs ended with `loss-proven`.

**Limits.** The cluster serves requests until all four have answered, and for up to 2 s more. The loss stays possible if the four last
recorded different restarts, or if one of them has a new disk without the record.
