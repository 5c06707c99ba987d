# The refusal for a lost `worker://` part advises `worker:///PATH`

**Found by** the [regression runs of release 4](../../regressions-4.md).

**Cause.** An input file does not know whether its job uses `worker://`, and the message assumed a plain path.

**Fix.** It first advises to restore the file, and offers `worker:///PATH` only for a plain path. `InputListingTest.advisesToRestoreALostWorkerPart` tests it.
