# Bug 536: confirmed jobs vanish after all coordinators roll back

**Found by** a model tester, from a documented limit.

**Symptom.** After every coordinator restarted from an older disk, a confirmed job was unknown and new ones were confirmed. Either the cluster had been killed just after the confirmation, or only a minority of the workers had seen the job.

**Cause.** Workers stored the catalog's version after the confirmation, with their next heartbeat. The majority for which a restart waits did not need to have it.

**Fix.** `WitnessQuorum` calls the witnesses, which fetch the version with a heartbeat and fsync it. A submission is confirmed once half of the witnesses, or of all workers, have done so. Either set intersects the majorities that `RegistrationQuorum` awaits.
The version does not travel in the call itself, because a leader that has not checked a worker could overwrite its evidence. Other changes and all linearizable reads wait too, as long as half of the witnesses respond within 2 s.

**Rejected.**

- Waiting for every worker after a restart would let one witness suffice. But one dead worker would then block each restart, and that witness's disk would be the only evidence.
- Refusing status requests without the quorum would hide the result of an accepted job after the loss of the larger zone.

**What remains.** While most workers are down, a later change of a confirmed job, such as its acceptance or cancellation, is reported without the quorum. A rollback can undo it unnoticed if its few witnesses are absent; the job itself stays.
The quorum is also that of the current workers, so a catalog from before a join may await only workers that have been down since. Closing that needs each worker's time of joining in the catalog, and a quorum of every earlier membership; it is not built, and an expected failure shows it.

**Tests.** Two scenarios of `RollbackSimulationTest`. Three tests submitted a job that no worker could store. `ClusterCommandsIT` now pauses its workers after the submission, `WebPageIT` removes its dead ones first, and `CatalogHistoryTest` makes another change.

**Cost.** While more than half of the workers are down, submissions get status 503 until they return or are removed. A submission, and the first read after a change, wait for one call, one heartbeat and two fsyncs on half of at most 16 workers.
Drivers and tasks wait for nothing. There is one new message, and no stored format changes.
