# Bugs 741 and 743: another location hides a lost part

**Found by** a model tester who reviewed the fix of bug 723.

**Symptom.** A retry lacked a removed worker's part if the replaced job had read a backup (741), or if the remaining parts were renamed and the glob changed with them (743).

**Cause.** Only the replaced job's parts were compared, and two globs counted as two locations.

**Fix.** The main input is also compared with that of the latest predecessor that read its directory. A glob counts as its directory.

**Tests.** `JobReplacementTest.acceptsNoInputWithoutTheLostPartsAfterAReplacementFromABackup` and `acceptsNoReplacementThatLacksTheLostParts`.

**Cost.** After a loss, a retry with an unrelated glob in the same directory needs a seal, the exact `--min-records` or a new request id.
