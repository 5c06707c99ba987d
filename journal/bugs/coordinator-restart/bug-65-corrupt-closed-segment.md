# Bug 65: a corrupt old segment blocks the replacement of a coordinator

**Found by** the model tester of the durability area.

**Symptom.** With one flipped bit in a closed segment of the leader, a replacement stayed `CATCHING_UP`, and no error was logged.

**Cause.** A running member verified only its snapshot.

**Fix.** Each disk check also reads one closed segment. If it is corrupt, the member takes a snapshot from memory, which purges it. Exiting instead
would lose the only intact state of a single coordinator.

**Test.** `DiskLossTest.replacesACorruptSegmentWithASnapshot` failed before the fix.

**Script.** It exits with 0. An earlier run, on an overloaded machine, timed out while waiting for a node.

**Cost.** A read of about 2 MiB at most, every 2 s.
