# Bug 235: one hung input mount blocks a whole batch

**Found by** a model tester of reruns and outputs.

**Symptom.** No job was submitted, while 2.0.0 ran the three whose inputs responded.

**Cause.** The check that no output is an input listed every input first, without a timeout.

**Fix.** An S3 prefix compares only names. A directory lists with the timeout of bug 214, and checks an unresponsive input again just before its own job.

**Failed attempt.** 64 concurrent listings exceeded the CPU limit of bug 245's script, so there are 8.

**Tests.** `LocalOutputTest.checksAnUnresponsiveInputOnlyBeforeItsOwnJob` fails if an unresponsive input refuses the batch. It has no real hang; the three variants of the tester's script have, and exit with 0.

**Cost.** A hung input delays the batch by 15 s. The fix caused bugs 268 and 278.
