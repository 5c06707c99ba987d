# How many slots a job uses, and in which order jobs run

## Problem

The night is CPU-bound, and every job of more than a few MB was planned for all 16 workers. A 1M-point k-means ran
132 tasks of about 0.1 s, each with its own messages, blocks and center index.

## Options

Both were switched at run time on one warm 16-worker cluster, in turn. The machine's other cores were saturated.

- **Fewer slots:** while at least one job per four slots is active, a job gets one slot per 48 MiB of input.
- **Remaining rounds:** rank tasks by input size x remaining rounds instead of input size.

| | 1 GB night, seconds | 1 GB night, CPU seconds | 10 GB night, seconds |
|---|---|---|---|
| Neither | 5.36, 5.57, 5.19 | 81, 80, 73 | 15.2 (the first at this size), 14.2 |
| Fewer slots | 4.98, 4.65, 5.04 | 60, 62, 54 | 14.3 |
| Both | 5.12, 4.48, 5.75 | 59, 51, 58 | 14.2 |

Fewer slots save a quarter of the small night's CPU and 7% of its time, and nothing measurable on the large one, whose
large jobs fill the cluster either way. It is kept. Ranking by remaining rounds gained nothing and was dropped: cores are
idle for only 7% of the large night.

## A failed signal

The first version took "few idle workers" as the sign of a busy cluster. At the start of a night the idle reports are older
than the submissions, so most jobs still saw an idle cluster. The count of unfinished jobs is known sooner.

## Widths at any cluster size

The rule above narrows jobs only while four times their number reaches the slots, so a night of 40 jobs was never narrowed above 156 slots. Each small k-means job then built its index of the centers in up to 200 tasks per round.

The design divided the slots in proportion to the jobs' work. But the leader learns a job's size only from its driver's heartbeat, after the drivers of a batch have chosen their widths. And a proportional share
makes the smallest job as slow as the largest. **Chosen:** an equal share of the slots, or one slot per 48 MiB if that is more. It needs only the job count, and equals the old rule for a night on 16 workers.
A job alone is limited only by its planner, because bytes say little about the work of a k-means job.

A job was also widened to the number of workers that had loaded its parts. That now applies only up to one slot per 4 MiB.

When several reducers weigh the k-means candidates, every map task of the next round repeats the reclustering: 0.19 s each for k = 5,000 by the cost model. The choice ignored both the number of those tasks and
that the weighing samples its rows. With both counted, 200M points on 250 or 1,000 workers recluster once. A weighing of every row still repeats it, because the schedule leaves no round for a broadcast.

### Together with the other changes before the first round

The `fleet` night at scale 0.03 (1.1 GB, shared paths, 200 parts, TLS), on one build with and without these widths, the [load stages](load-stages.md) and [work stealing](work-stealing.md).
The machine's load average was about 100, so only the counts are reliable. All 22 nights had equal results.

| 200 workers in 10 processes, one run | Without: first night; second | With |
|---|---|---|
| Compute attempts | 1,753; 1,387 | 984; 758 |
| Count attempts | 408; 378 | 144; 103 |
| Load attempts | 771; 484 | 973; 479 |
| Block files | 13,662; 9,475 | 12,799; 8,361 |
| Messages sent | 309,000; 135,000 | 244,000; 119,000 |
| Workers' CPU seconds | 556; 158 | 390; 122 |

On 16 workers in 2 processes, without a cap, the third nights of two alternating runs took 22.6 and 23.1 CPU-seconds without, and 20.3 and 23.3 with, for about 280 compute attempts in both.
Their first and second nights were 8 to 34% slower with the changes. I take that for noise, since the plans are the same there, but did not confirm it on an idle machine.
A third pair at fraction 0.75 took 33.3, 16.7 and 16.0 s without, and 35.1, 16.2 and 11.6 s with, and had 59 and 32 count attempts.
Task CPU time was not measured separately. 200 workers now run 2.7 times the compute attempts of 16, instead of 5 times.
