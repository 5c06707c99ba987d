# Bug 1342: The manual's command after a restore reads the export of the night before

**Found by** a model tester of the operator's tools.

**Symptom.** The manual said to finish an interrupted night with `--retry-failed --reuse-input`. A job whose export had not started then succeeded with the previous night's. Without the second option, a job whose export had arrived before the restore waited in vain.

**Cause.** After a restore, every earlier marker needed `--reuse-input`, which also accepts markers that are known to be consumed.

**A fix that was undone (392e8655).** A recovery recorded the submission time of each waiting job that it ended, and the replacement took any unconsumed marker from after that time, without the option.
A model tester restored a backup of the second of three nights. The retry of that night read the third night's export, and overwrote its right result (bug 1421).
Bounding the waiver by the job's deadline would leave that open for every wait that is longer than the exports' interval.

**Fix.** The lost log is the only evidence of which night a marker belongs to, so the cluster keeps refusing, and the user must state it. The manual now says what `--reuse-input` accepts, and when it is safe.

**Test.** `ConsumedMarkerTest.replacementOfARecoveredJobTakesNoMarkerFromBeforeTheRecovery` pins the refusal.
