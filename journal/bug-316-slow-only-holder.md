# Bug 316: many empty parts on a slow mount never end the wait

**Open.**

**Found by** a model tester of the waits for input.

**Symptom.** With 10 ms per `stat`, the only holder of a complete `worker://` export had 900 empty parts before its data. The job was refused at its deadline, and the message named another worker. 2.0.0 succeeds.

**Cause.** Since the fix of bug 293, `MarkerChecker.classifyParts` scans up to the first part with data, without a time limit. The leader discards a `worker://` reply after 10 s. That fix stays, because bug 293 was a wrong answer.

**Fix left to try.** Accept late `worker://` replies, as for shared inputs, without letting a hung worker delay the other probes. Also end the scan after `MAX_SCAN_NANOS` with `PARTS`, and leave the markers' age to the listing. Neither was attempted.

**Test.** `InputMonitorTest.usesTheSlowReplyOfTheOnlyHolder` is marked `@ExpectedToFail`. It covers the leader's side only, and passes with a delay of 1 s. The tester's script was not rerun.
