# Bug K49: An accepted job fails on a collision of names

A known issue of release 4.0.0.

## Symptom

A forest of three names with `--max-rounds 2`, of which two have the same hash, was accepted and failed with `ROUND_LIMIT_EXCEEDED`.

## Cause

The first round finds the collision, and is then discarded. The repetition had to fit the round limit. Admission cannot see a collision, because comparing all names takes a shuffle.

## Fix

A job whose first round finds a collision discards its rounds and restarts (`Step.Restart`), as after a failed result check, with the event `ROUNDS_REPEATED`.
A second, tiny round first sorts the colliding names and returns each one's hash and 8 bytes of its SHA-256. Those are logged with every later `Limits` manifest and reach the tasks as arguments, so the restarted job has distinct ids from its first round on, and runs the accepted plan.

The ids are those of release 4.0.0. A matching there had one round less after a collision, so it leaves that round to its windows of ranks (`UncountedRound`), and falls back at the same edge as before.
`JobProgram.admitsLimits`, and the refusal of a job with over 13M names and no spare round, are gone.

The first fix let the repeated round exceed `--max-rounds`, which broke the round limit. Another hash key was rejected, because loading has stored the hashes, and because it would change the results.
Reserving the round in every plan was rejected: it would refuse every job with names that needs all its rounds, for a risk of at most 1e-5.

## The other two cases

Both need ids that were selected by the job's hash key, and end with a reason that names `--seed`.

- More than 256 colliding names are 129 pairs. A billion names are expected to have 0.05 pairs.
- The vertex bound was never too low in 120,000 sketches of ids with a stride of 1,024.

| Vertices | Seeds | Lowest bound / count | Standard deviations from the mean to the count |
|---|---|---|---|
| 200 | 50,000 | 1.100 | 24.8 |
| 20,000 | 50,000 | 1.036 | 9.2 |
| 100,000 | 20,000 | 1.029 | 7.6 |

## Tests

`CollisionSimulationTest` has a collision of the real hash, and kills the driver at 16 points of a forest and a matching. `TemporaryClusterIT.repeatsARoundAfterACollisionWithoutASpareRound` runs it on real processes.
`NamedVertexAlgorithmTest` checks the round limit and compares two clusters, and `ReplanSequenceTest` replans before and after the restart.

## Cost

A job with a collision also runs the tiny round, and changes its driver once. Other jobs are unchanged.
