# Bug 862: a refusal named a later invalid row, depending on the parts' holders

**Found by** a tester, in unreleased code (commit 54419bbd).

**Symptom.** 96 parts alternated between 4 workers, and parts 1 and 40 each had an invalid row. `INPUT_MALFORMED` named part 40. Release 4.0.0 names part 1.

**Cause.** A stage reports the failure of its first failed task. That is the input's first error only if the tasks are in the input's order, and an [interleaved task](../../interleaved-loads.md) had parts 0, 4, 8 and so on.

**Fix.** When an interleaved count or load fails with `INPUT_MALFORMED`, the driver plans it again with consecutive parts, and reports that load's failure.
The alternative was to wait for all tasks with earlier parts and to report the least part index. It needs that index in the protocol, and another rule for withdrawing the tasks after a failed one.

**Test.** `InterleavedLoadSimulationTest.refusalNamesTheFirstMalformedPart` fails without the fix. The tester's script passes.

**Cost.** Such a refusal takes up to one more load. With other codes, such as `INPUT_INCOMPLETE`, a refusal still names the part of the first failed task.
