# Bug 197: a planned change of driver forgets the files of a stopped worker

**Found by** a model tester who checked recorded histories against the promises.

**Symptom.** A worker was killed after acceptance. During the export, its machine held up to 390,008 records against a cap of 231,000.

**Cause.** A new driver cannot list a worker that is down, and counts it as empty after 30 s. That also applied to the driver of an export, and to that of a new plan.

**Fix.** These two drivers copy a capped block to such a machine only if the block has a single holder left. A first attempt covered the export alone, and the script
still failed, because its job is also planned again.

**Still open.** That machine can still exceed the cap through a second replica, or through new blocks under a new plan. Repairs of a finished result assume after 30 s that
a silent worker holds nothing but the result.

**Failed attempt.** Keeping all capped records off that machine held the cap in the simulator. But an accepted job at fraction 0.77 then failed with `INSUFFICIENT_WORKERS`
after the loss of one worker, and a block of an export got no second replica. Not tried: storing each stopped worker's record count in the log for the next driver.

**Test.** `ExportReplicaTest.usesTheMachineOfAStoppedWorkerOnlyForASecondReplica` failed before the fix.
The two cases of `PlannedDriverCapTest` are expected to fail: a machine reaches 234,758 records against a cap of 231,000 under a new plan, and 281,702 against 270,000 in an export.

**Script.** A copy with a longer wait for the export exits with 0, at the fractions 0.77 and 0.87. A later run of the original also exited with 0, at 202,112 records.

**Cost.** If no other machine has room, a block keeps 2 replicas until the export ends or the worker returns.
