# Bug 545: one JSON Lines file crashes one worker after another

**Found by** a model tester.

**Symptom.** Lines with 25,000 members under a path of 205 bytes ended each worker that inspected them with `OutOfMemoryError`.

**Cause.** The inspection kept the dotted path of every member of every sampled line, and counted them only afterwards.

**Fix.** The lines share one table of paths, which ends the inspection at the limits on columns and on the bytes of their names.

**Tests.** `LogFormatTest.refusesJsonLinesWhoseMembersExceedTheLimits`. The script passes.

**Cost.** The documented limit of 1 MiB of names now applies to JSON Lines too.
