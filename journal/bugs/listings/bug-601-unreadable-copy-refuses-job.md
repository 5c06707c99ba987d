# Bug 601: One unreadable copy refuses a sealed job

**Found by** a model tester. Release 4.0.0 does not have it.

**Symptom.** One machine could list its copies but not read them. The job skipped it, and was then refused with `INPUT_UNREADABLE`, although every part had a readable copy.

**Cause.** A load that starts during the comparison gives each remote reader one copy, and chose the same holder in every attempt.

**Fix.** It chooses a skipped holder last. If such a load fails anyway, it starts again from the compared copies.

**Tests.** `SourceScenarioTest.loadsTheOtherCopiesOfAHolderThatCannotReadItsOwn`, and the tester's script.

**Cost.** None for a healthy job.
