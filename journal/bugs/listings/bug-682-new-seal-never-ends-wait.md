# Bug 682: a new seal does not end the wait

**Found by** a model tester who reviewed the fixes of repetitions and listings.

**Symptom.** An export was refused, corrected without a change of size, and sealed again with the same version. The next job waited until its deadline.

**Cause.** The key of a consumed seal covered only its first line.

**Fix.** The key covers the file's version, as for any other marker. A comparison of its time with the submission was rejected: it needs agreeing clocks, and misses a seal that is written just before the submission.

**Tests.** `ConsumedMarkerTest.endsTheWaitForASealThatIsWrittenAgain`.

**Cost.** A seal that is copied again with a new time counts as new. A job still reads it only under its input version.
