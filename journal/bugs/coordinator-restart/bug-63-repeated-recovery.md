# Bug 63: coordinator pauses repeat an earlier recovery

**Found by** the model tester of the operations area.

**Symptom.** Long after a restore, pauses and one restart of coordinators ended every unfinished job with `CATALOG_RECOVERED`.

**Cause.** The acceptance of a loss lasted as long as its processes, so each later discontinuity was logged as a recovery.

**Fix.** Every acceptance has an id, that of its `LogIdentity`. The catalog stores the id that it has applied, and the leader logs a
recovery exactly if the two differ.

**Test.** `ContinuityGuardTest.appliesEachRecoveryOnce` fails if an applied acceptance stays in force: a later majority restart is logged as a recovery.

**Scripts.** Every reproduction of this bug exits with 0, unchanged.

**Cost.** One appended component in the catalog.
