# Bug 1112: A mount whose name has a carriage return ends every worker

**Found by** a model tester of the fix of bug 550.

**Symptom.** Within 12 s of such a mount, even outside `input-roots`, each worker of the machine exited, and none could start. Before that fix only the thread ended, unnoticed.

**Cause.** `MountTable` split the table with `String.lines()`. The kernel does not escape a carriage return.

**Fix.** It splits at line feeds only, and skips a line of fewer than three fields.

**Test.** `MountTableTest.readsANameWithACarriageReturn`, and the tester's script.
