# A statistic per pair

## Problem

The minimum over probes put a link of the public ping file into the forest at 4.2 ms, although its reverse direction takes 291 ms. Another statistic needs all rows of a pair in one task, in one round.

## Decisions

| Question | Options | Chosen |
|---|---|---|
| Where | In each algorithm's first shuffle, which saves the round but needs two implementations and rules out a forest's prefix; or a round of its own | Its own, in a wrapper inside the one for names |
| Combining in the map tasks | It would shrink the shuffle for `min`, `max` and `mean`, but a mean would then need exact sums to be independent of the splits | None. Rows arrive sorted by weight, so a plain sum is deterministic |
| The direction | Two ids, a weight and a direction are 193 bits, and the sorter has 192. Two merges, one per direction, cannot run in step | The ids differ in one known bit, which the direction replaces |
| A median in constant memory | A count record per pair and run would double the shuffle | Buffer up to 4,096 weights per direction, and merge again for longer pairs |

My first plan gave the wrapped algorithm the job's limits. It then chose a two-level merge that fitted the cap only without the original rows, and the job was refused. It now plans with two copies less.

## Measured

Sixteen workers of 256 MiB on a busy machine; seconds of `winnow run`. `verify` accepted the results with the options.

| Input | Default | With the option |
|---|---|---|
| 50M rows, 10 probes per pair, 500,000 sites; forest, `median`; three alternating runs | 2.24, 2.15, 1.63 | 2.90, 2.58, 2.20 |
| 6M rows, of which 5.4M are one pair; forest, `median` | | 1.68 |
| The ping file; `--direction-weight max` | Weight 4,290.688 | Weight 4,425.947 |

On four such workers and three cores, a forest of 120M rows with 10 probes per pair and 2M sites took 12.2, 11.7 and 13.1 s by default, and 13.1, 13.6 and 15.6 s with `median`.
[Named side inputs](side-inputs.md#identical-results) has the runs under faults.
