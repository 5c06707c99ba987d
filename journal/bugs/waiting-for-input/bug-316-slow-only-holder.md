# Bug 316: many empty parts on a slow mount never end the wait

**Found by** a model tester of the waits for input.

**Symptom.** With 10 ms per `stat`, the only holder of a complete `worker://` export had 900 empty parts before its data. The job was refused at its deadline, and the message named another worker. 2.0.0 succeeds.

**Cause.** Since the fix of bug 293, `MarkerChecker.classifyParts` scans up to the first part with data, without a time limit. The leader discards a `worker://` reply after 10 s. That fix stays, because bug 293 was a wrong answer.

**Fix.** The leader accepts a `worker://` reply for 60 s, and a pending probe delays the others for only 10 s. The scan ends after 30 s and assumes data. The driver's listing then compares the markers' age.

**Tests.** `InputMonitorTest.usesTheSlowReplyOfTheOnlyHolder` failed first. `MarkerCheckerTest.reportsWhetherAnyOfManyPartsHasData` covers the scan's new timeout parameter. The scripts of this bug and of bug 293 exit with 0. With 8,900 empty parts before the data, the job had left its wait after 56 s.

**Cost.** A worker with over 30 s of empty parts and an old marker causes repeated listings. The script's job took 353 s on a loaded machine; the tester measured 196 s with 2.0.0, and 330 s for the control before this fix.
