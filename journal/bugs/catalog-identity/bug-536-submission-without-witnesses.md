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

**Tests.** Two scenarios of `RollbackSimulationTest`. Three tests submitted a job that no worker could store. `ClusterCommandsIT` now pauses its workers after the submission, `WebPageIT` removes its dead ones first, and `CatalogHistoryTest` makes another change.

**Cost.** While more than half of the workers are down, submissions get status 503 until they return or are removed. A submission, and the first read after a change, wait for one call, one heartbeat and [one fsync](../../witness-fsyncs.md) on half of at most 16 workers.
Drivers and tasks wait for nothing. There is one new message, and no stored format changes.

## Workers that join

**Symptom.** Three of four workers were down, two joined, and a job was confirmed. The coordinators returned to before the join, the three started, and the job was gone without an error.

**Cause.** The quorum came from the current workers, but an older catalog waits for its own. The same mistake had two more forms. A drain of workers that were down left a smaller active group at once.
And a worker that joined a rolled-back catalog counted toward the majority of the next restart, which ended the wait for the workers with the evidence.

**Fix.** The catalog has the three groups (`WitnessGroups`), and the leader changes them one transition at a time, as in joint consensus. A transition gets a version. Until half of a previous group have stored it,
no submission is confirmed and no further transition begins. Every older catalog then waits for a worker with a later version, so those groups are never needed again.
The leader does this without a waiting client, and not before the restart's own quorum is reached. It replaces the rule that every worker stores the first change of each leader and of each selection of witnesses.

**Options.**

- Each worker's time of joining, with a quorum of every earlier membership, was the plan. It needs a logged end too, or the first worker of a cluster could never die. It does not cover drains.
- With only the old groups, replacing all four workers one after another fails at the last: three of seven are up before it joins, and the four old ones are a majority of that catalog.
  So a join takes the workers that are down out of the active group, and they return to it when they register. A restart already waits for most of that group.
- Transitions as an effect of `AddWorkers` need no record. But members that replay an earlier release's log from different snapshots would get different groups.

None of the three was built.

**Later changes** had the same gap, and now wait for the transition too while its witnesses respond. With most workers down they are still reported without a quorum, because D31 needs that.
A rollback then keeps the job but repeats its loading or its rounds. That breaks D1 if the source is gone, and the linearizability of its state; P1 holds, because the job ends with a result or a reason.
Waiting is no remedy: "the larger zone is lost for good" and "it returns beside rolled-back coordinators, and the smaller one does not" are equal until the report.

**What remains.** A catalog without groups, which precedes the first workers, equals that of a new cluster. `cluster remove` is the operator's statement that a worker does not return with its old disk.
An emptied worker counts toward a restart's majority like one that has rolled back.

**Tests.** `RollbackSimulationTest` has the former expected failure, both other forms, a replacement of every worker with a rollback to each join, and a growth from 1 to 40 workers. With real processes, the symptom shows at b6e0910d and not with the fix.

**Cost.** A join or a drain adds two log entries with the workers' ids, and one fsync on each witness. Concurrent joins share them. The snapshot's header has one more component.
If most of a small cluster's workers die within about 100 ms of a join, submissions wait for them or their removal.

The fixes of [843](bug-843-removed-workers-hide-rollback.md) and [1061](bug-1061-change-without-witnesses.md) have since narrowed what remains.
