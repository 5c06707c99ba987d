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
