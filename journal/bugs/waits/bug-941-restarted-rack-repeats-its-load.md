# Bug 941: a rack that restarts with the driver repeats its finished load tasks

**Open.** It costs time; the result is correct.

**Found by** a night on 160 machines.

**Symptom.** The forest's driver was killed with its rack, which had finished its load tasks. The successor adopted the other workers' tasks.
The rack returned after 11 s with intact disks and the only copies of its `worker://` parts. It ran about 170 finished tasks again, which took 10 s.

**Cause.** `Adoption` adopts a task by its output record; blocks alone do not identify a task. A record is in its worker's heap (`OutputRecordTable`) and in the driver's, and this fault ends both processes.
The restarted workers list their blocks but offer no record. So `chooseOffer` finds nothing, the tasks run again, and `EarlierOutputs` deletes the blocks.

`RecordPublisher` does not cover this. It copies only the records of the host's own machine, only with later attempts, and to any other machine, which can be in the same rack.
[Adoption](../../adoption.md) lists the first limit under "Not built". The cause is from the code and the simulation, not from that night's logs.

**Age.** b6e0910d has it too: the test below repeats both of the rack's tasks there.

**Possible fixes,** neither tried. Workers could store the records of load tasks on disk. Or the driver could copy its whole rack's records to another rack, also when no further attempt starts.

**Tests.** `RackFailoverTest.repeatsNoFinishedLoadOfARackThatRestartsWithTheDriver` is expected to fail. Its control, in which another rack restarts, repeats no task.
