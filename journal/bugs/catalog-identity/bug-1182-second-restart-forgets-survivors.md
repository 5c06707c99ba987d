# Bug 1182: a second restart forgets the survivors

**Found by** a tester of the fix for [843](bug-843-removed-workers-hide-rollback.md).

**Symptom.** After 843's rollback, submissions got status 503, as intended. After another restart of the coordinator they were confirmed, and the lost job was not reported.

**Cause.** The group of survivors was derived from the workers that are down, and kept only in memory. During the wait the others registered and the survivors were marked down, so the next restart derived none.
The logged group was missing whenever the outage had begun with a restart.

**Fix.** One rule replaces the logged and the derived group. The `ResumeCatalog` that starts a generation adds the survivors to the catalog's `SurvivorTable`, and the first `AdvanceWitnessGroups` after the wait clears them.
Only logged witness groups are used, so replaying the log of an earlier release adds none.

**Test.** `SurvivorSimulationTest.aSecondRestartAwaitsTheSurvivorsUntilTheyHaveRegistered`.

**Cost.** The snapshot's header has two more lists.
