# Bug 8: a disk from before a restore undoes confirmed jobs

**Found by** the model tester of the operations area.

**Symptom.** One of three coordinators restarted on the directory that it had before a restore or recovery. The cluster stopped, and
after a restart the abandoned log replaced the current one.

**Cause.** A restored log continues at the backup's term, below those of the abandoned log, and nothing told the two apart.

**Fix.** Each member stores a `LogIdentity`, which every message carries. A member without commands adopts its leader's before it stores
an entry. Accepting a loss gives all covered processes a new one. Members with different identities treat each other as unreachable,
and one that faces a majority with another identity exits with status 2 and keeps its log. A counter that only recoveries raise was
rejected, because it is equal for two clusters that began separately ([bug 87](bug-87-rolling-remount.md)).

**Test.** `CatalogHistoryTest.refusesACoordinatorWithAnUnrelatedLogAndChangesNeitherLog`. If `VoteGate` compares no identities, its first case times out; the run ended before the second.

**Scripts.** Every reproduction of this bug exits with 0, unchanged.

**Cost.** A `log-identity` file, and a few bytes per Raft message. Logs of earlier releases share identity 0, so a restore that such a
release performed is not recognized.
