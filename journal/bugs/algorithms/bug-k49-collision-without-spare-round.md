# Bug K49: An accepted job fails on a collision of names

A known issue of release 4.0.0.

## Symptom

A forest of three names with `--max-rounds 2`, of which two have the same hash, was accepted and failed with `ROUND_LIMIT_EXCEEDED`.

## Cause

The first round finds the collision, and is then discarded. The repetition had to fit the round limit. Admission cannot see a collision, because comparing all names takes a shuffle.

## Fix

A job that has a spare round runs as before. Any other repeats its first round beyond the limit, which the driver allows once (`JobProgram.countDiscardedRounds`), as it repeats rounds after a failed result check.
Whether a round is spare depends on the task memory. So a matching leaves the added round to its windows of ranks (`UncountedRound`), and falls back at the same edge on every cluster.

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

`TemporaryClusterIT.repeatsARoundAfterACollisionWithoutASpareRound` has a collision of the real hash. In `NamedVertexAlgorithmTest`, `collisionWithoutASpareRoundRepeatsTheFirstRound` replaces the test of the failure,
and `matchingAfterACollisionIsIndependentOfASpareRound` compares two clusters.

## Cost

A job that failed before takes one round more than `--max-rounds`.
