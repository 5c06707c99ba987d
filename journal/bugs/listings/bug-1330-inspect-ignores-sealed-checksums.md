# Bug 1330: `inspect --all` accepts a part that differs from its seal

**Found by** a model tester of the clients.

**Symptom.** A sealed part was replaced by one of equal size. The job was refused, but `inspect --input-version --all` exited with 0.

**Cause.** Only the driver compared the checksums.

**Fix.** With `--all`, `inspect` first compares those of the selected parts. It reads them twice for that.

**Test.** `InspectCommandTest.refusesAPartThatDiffersFromItsSealedChecksum`, and the tester's script.
