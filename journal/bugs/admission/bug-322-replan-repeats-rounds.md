# Bug 322: A job that is planned again repeats its committed rounds

**Found by** a model review of the limits in the guarantees. It was a cost of the fix of [bug 58](bug-58-replan-for-workers.md); in 2.0.0 such a job fails.

**Symptom.** A job that lost the only workers that fit its tasks started again at round 1.

**Cause.** A successor replayed all rounds under one set of limits, so `ChangeLimits` discarded them.

**Fix, for k-means.** Its candidates and centers do not depend on the plan. `ChangeLimits` can now append the limits to the committed rounds.
A successor replays each round under its own limits, and a `ReplannableProgram` plans the rest. The round after the weighing reclusters only if the committed weighing did not.

The rounds are still discarded in three cases: a manifest is unavailable; their output is lost, which would rerun them all with tasks that fit no worker;
or the job waits for workers again although its plan fits them.

**Cost.** One more change of driver in the last two cases, and one more wait of 30 s in the last.

**Tests.** The three cases of `KeptRoundsTest` failed with the fix disabled. `KMeansReplanTest` changes the plan after each round and compares the results; it failed without the rule on reclustering.

**Script.** With real processes, a job lost its worker of 32 cores after two rounds. It was planned again, committed six rounds in all, and had the digests of an undisturbed run.

**Forests and matchings, in release 4.0.0.** Admission bounds only a plan that starts from the input, so a continuation can exceed `--max-rounds` or the cap.
`replanRounds` may therefore answer that it has no plan, and the successor then discards the rounds. That replaced the marker interface, which a wrapping program could not forward.

- A forest at the start of a pass plans that pass again. Within a pass it plans new merges from the exact size of the committed runs, whose page size binds the first one.
- A matching's weight windows do not depend on the cluster. Its rank windows continue from the last one's end. The two-level merge repeats its one round.
- A round count from the running driver would have saved the second change of driver. But its program is ahead of the commits, so only a successor can ask.

`ReplanTest` now waits until the rounds are discarded, because its program cannot continue and that takes a second entry. `ForeignFileTest` expects that entry's event, `ROUNDS_REPEATED`.
