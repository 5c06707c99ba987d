# Bug 212: Workers that cannot reach S3 fail loads and stall exports

**Found by** a model, from a lead. It was shown only in the simulation.

**Symptom.** With one of two racks cut off from the store and the other busy, a job was refused with `INPUT_UNREADABLE` after 11 failures of one task. An export waited for the 60 s of a cut-off worker's retries.

**Cause.** Workers that fail are the least loaded, so they got the retries. A part was duplicated only after half of its stage had finished, and a duplicate could go to the same rack.

**Fix.** A task that cannot read its source avoids the racks where it failed while another has a usable worker. A part is duplicated after 5 s plus 1 s for each 4 MB, and repeated object operations prefer another rack.

The first version exceeded the cap in `ExportReplicaTest.usesTheMachineOfAStoppedWorkerOnlyForASecondReplica`. A machine that is avoided for its uncounted records
now gets no duplicate of a slow attempt, and other attempts prefer another machine.

**Cost.** A slow store can receive a part twice. A large group of cut-off workers that shares no rack label can still use up a task's attempts.

**Test.** All four cases of `UnreachableStoreTest` failed without the fix.
