# Bug 501: A job that is planned again publishes an empty result

**Found by** a model tester.

**Symptom.** A graph job succeeded with 0 rows if it was planned again twice before its first commit, or once after a collision of name hashes.

**Cause.** `PairProgram.replanRounds` assumed that its round of pairs had finished, and started the algorithm on their empty list. Two callers broke that assumption.
A successor took only the first of several leading `Limits` manifests as the initial limits, and replayed the others as replans. After a collision, a new `PairProgram` starts in the job's second round.

**Fix.**

- A successor starts with the last leading `Limits`. `PairProgram` restarts on the input if it has no round of pairs, and has the rounds repeated if that round is pending.
- A round's manifest has a hash of each stage's work keys. A successor that plans other tasks repeats the rounds. Manifests without keys are compared by their task counts, whose mismatch used to fail the job.
- `Algorithm.findResultDefect` checks every result before its publication. A violation repeats the rounds once, and a second one fails the job with `INTERNAL_ERROR`.
  Every later `Limits` manifest carries the first violation, and it enters the task keys. Otherwise the repetition could adopt the outputs behind the rejected result.

| Job | Check |
|---|---|
| Graphs | The vertices, without declared ones, are at least 1, at least the sketch's estimate / 1.12, and at most twice the rows |
| Forest | The rows are `vertex_count` - `component_count`, and the table of components has a row per vertex |
| Matching | The pairs and the table of unmatched vertices agree with the counts |
| k-means | There are k rows, and both the sum of `point_count` and the assignments equal the input's rows |

The margin of 12% is 14 standard errors. The sketch's upper bound is no limit for the check, because a job can be right although that bound is too low.
A result with the right vertex count and too few edges passes: the statistics do not count self-loops or excluded pairs, so they give no lower bound on the rows.

**Cost.** One SHA-256 per task at each commit and replay, and 32 bytes of keys per manifest. Nothing per record.
A forest whose header declares more vertices now reports `unlisted_vertex_count` also without `--list-components`, as the manual already said.

**Tests.** `ReplaySequenceTest` runs real drivers through all 333 sequences of up to three failovers, replans and lost outputs in three rounds.
`ReplanSequenceTest` runs the real programs through all sequences of up to three replans between two sets of limits.
`RepeatedRoundsTest` covers the keys and the repetition, and `ResultCheckTest` the checks. `InProcessEngine` applies the check to every job of the algorithms' tests.
Without the fix, 14 of the 333 sequences failed, and so did the four programs with colliding names. The three scripts passed with the fix. On later code, `two_outages_empty_result` exits with 2: the job publishes the right result
after one replan, so its second one never happens. `second_replan_empty_result` still has two.
On real processes, 467 random jobs with `--where`, invalid rows, weight ranges, self-loops, declared counts and all side inputs passed the check; 33 more were refused because k exceeded their rows.

**The tester's leads.**

- After a collision, a replan could choose limits that left no round for it, and the accepted job failed with `ROUND_LIMIT_EXCEEDED`. Reproduced in process, and fixed:
  the driver asks `JobProgram.admitsLimits`, and otherwise waits for its workers. The restart of [bug K49](bug-k49-collision-without-spare-round.md) has replaced that.
- With string ids, two leading replans dropped the dictionary's tasks. Taking the last leading limits ends that too.
- After a replan for fewer machines, a stored page could exceed a task's `bufferedRecords` (562 records against 486). It has [its own entry](../input-fraction/replan-page-exceeds-buffer.md).
