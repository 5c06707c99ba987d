# Bugs 741, 743 and 753 to 755: another location hides a lost part

**Found by** a model tester who reviewed the fix of bug 723.

**Symptom.** A retry lacked a removed worker's part if the replaced job had read a backup (741), or if the remaining parts were renamed and the glob changed with them (743). A first fix compared only the main input, with the latest job in the same directory. It missed a backup in that directory (753), a subdirectory (754) and side inputs (755).

**Cause.** Only the replaced job's parts were compared, and two globs counted as two locations.

**Fix.** Each input is compared with every predecessor's, back to one that was accepted with the same parts. A glob counts as its directory, and nested directories count as one.

**Tests.** `JobReplacementTest.acceptsNoInputWithoutTheLostPartsAfterAReplacementFromABackup`, `comparesTheInputWithEveryPredecessor` and `acceptsNoReplacementThatLacksTheLostParts`.

**Cost.** After a loss, a retry with an unrelated glob in the same directory needs a seal, the exact `--min-records` or a new request id.
