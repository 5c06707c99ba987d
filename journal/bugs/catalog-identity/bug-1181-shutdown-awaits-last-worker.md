# Bug 1181: after an orderly shutdown, one missing worker blocks all submissions

**Found by** a tester of the fix for [843](bug-843-removed-workers-hide-rollback.md), which had caused it.

**Symptom.** Five workers were stopped one after another, and then the coordinators. The last worker did not start again, and every submission got status 503 until an operator removed it.

**Cause.** As soon as the third worker was down, the leader logged the other two as the active group, and a restart needs more than half of it.

**Fix.** The leader no longer logs the survivors. Only a restart derives them, in `SurvivorTable`, so a catalog in which every worker is down has none.
That alone fails if the coordinators stop before the last workers are marked down, because that catalog equals the one of bug 843. A worker therefore announces its SIGTERM, the leader logs that, and such a worker does not count as failed.

**Rejected, without building them.** Logging the survivors only before their first change, or after a delay, hides 843's rollback again, whose disk is copied earlier. Waiting for only one survivor still blocks a cluster of three.

**What no fix can tell apart.** If most workers crash and the coordinators stop before the rest, the disks equal those of 843, so the restart waits for more than half of the rest.
If most workers get SIGTERM and are then removed, a catalog from before the removal equals that of a shutdown, so only a survivor reveals the rollback to it. The same holds for a catalog in which all workers are down.

**Tests.** `SurvivorSimulationTest.aRestartAfterAnOrderlyShutdownDoesNotAwaitTheLastWorker` and `aRestartAfterEveryWorkerHasFailedDoesNotAwaitTheLastOne`.

**Cost.** Each SIGTERM of a worker adds a log entry, and delays its exit by up to 1 s if no leader answers. The protocol has one more request, and the catalog one more record.
