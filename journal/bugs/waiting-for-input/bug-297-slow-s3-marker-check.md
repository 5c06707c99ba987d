# Bug 297: a complete export in a slow S3 store never ends the wait

**Found by** a model tester.

**Symptom.** With 2.1 s per listing request, a job with a complete glob input was refused at its deadline. Release 2.0.0 ran it.

**Cause.** The check of a glob makes four such requests, and since the fix of bug 247 searches 2 s for a part. The leader discarded any reply after 10 s. The requests were counted in the code, not timed.

**Fix.** The leader still probes the next worker after 10 s, but accepts a reply for 60 s. At the deadline it waits for the pending replies.

**Tests.** `InputMonitorTest.usesTheReplyOfASlowMarkerCheck` failed first. `probesOtherWorkersWhileAMarkerCheckHangs` passes before and after. The scripts of this bug and of bugs 146 and 247 exit with 0.

**Cost.** If a check hangs, the refusal comes up to 50 s later. A check that always takes over 60 s still ends no wait.
