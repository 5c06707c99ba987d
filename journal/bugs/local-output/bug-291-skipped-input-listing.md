# Bug 291: a hung input hides the centers of a later job

**Found by** a model tester, in the check of the fix of bug 278.

**Symptom.** The batch moved and deleted an earlier result that its tenth job read as initial centers, on a healthy disk.

**Cause.** That fix listed no input after the first timeout, and only main inputs protected a saved file.

**Fix.** Every input is listed; after the first timeout, the timeout is 1 s. The initial centers of another job protect a saved file too.

**Tests.** `LocalOutputTest.hungInputDoesNotHideTheCentersOfAnyJob` and the second case of `keepsTheEarlierResultToWhichAnUnresponsiveInputLinks` fail without the fix. Both variants of the tester's script exit with 0.

**Cost.** 1 s for every 8 hung inputs.
