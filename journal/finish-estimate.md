# Estimating when a night will finish

## Problem

Nothing answered "will it finish by 6?". A batch was only a naming convention of request ids, and the page guessed batches from idle gaps.

## Options

| Option | Outcome |
|---|---|
| The planner's cost model | Not built: it ranks plans of one job, and knows neither the other 39 jobs nor machines that differ by 2x |
| Extrapolate the job's own loading | Replaced: see below |
| Extrapolate the work of the whole batch | Kept for a first run |
| Follow the previous run of the same name, from the last commit, scaled by input bytes | Kept: nights repeat, and the catalog already has the times |

The first version extrapolated from any loaded share. In a production night of 100 s it once predicted 28 more minutes, probably for a job whose
first load task had waited behind the large ones. It now needs a quarter of the tasks. The other estimates of that first run were off by
+82 s at 2 s, -46 s at 22 s, -31 s at 43 s, -7 s at 62 s and +2 s at 80 s.

## First runs on a cluster that queues

On 4 workers of one core, jobs wait for each other. A job that had waited 7 s for a core and then loaded a quarter of its input in 0.1 s looked like one
that needs 45 s, and the batch's estimate is the latest of its jobs'. The error grew towards the end of the night.

The batch's rate does not depend on the order of its jobs. Each job is weighted by its input bytes, and counts as 40% done after loading. Both methods were
applied to the same recorded statuses of five nights of 9 to 120 jobs, which took 4 to 18 s on a shared machine. The errors are in percent of the night:

| Elapsed | Each job's own rate | The batch's rate, with loading as 50% |
|---|---|---|
| 25% | -21 to +70 | -54 to +24 |
| 50% | +2 to +194 | -28 to +12 |
| 75% | +5 to +393 | -15 to +3 |
| 90% | +4 to +180 | -8 to +3 |

The early estimates were too low, because k-means computes longer than it loads, so the share of loading became 40%. A share per algorithm lowered the mean
error from 17% to 12%, and was not worth a declaration that only first nights use.

For repeated nights, blending in the batch's rate lowered the mean error from 25% to 16% on those runs, in which other load changed the machine's speed by up to
2x. It was not kept: a production night ends in the serial steps of one job, which its previous run predicts and a share of bytes does not.

`bench/finish-estimate --scale 0.5 --seed 4127` measures the error on an otherwise idle machine of 32 cores, with 4 workers of 256 MiB. The nights take 8 to
10 s, and the second has new and 25% more data. These are the ranges of three alternating runs of d940162e and 14aa20c3, in percent of the night:

| Elapsed | First night, each job's rate | First night, the batch's rate | Second night, all six runs |
|---|---|---|---|
| 10% | -82 to -51 | No estimate | -8 to +6 |
| 25% | -57 to -40 | +14 to +20 | -4 to +11 |
| 50% | +108 to +208 | -18 to -15 | +17 to +47 |
| 75% | +131 to +244 | -5 to -4 | +41 to +79 |
| 90% | +20 to +26 | -1 to +2 | -4 to +62 |

So on a cluster that queues, the second half of a repeated night is estimated worse than a first night, and too late. The likely cause is a job that queues at
another step than last time, and is charged for both waits. The blend above addresses that, but has not been measured on a production night.

A wait for input is excluded from a run's times, or one late export would make the next night look early. While a job waits, its batch shows no percentage.

## The deadline alert

The first rule was `hour(finish) >= 6 and hour() < 6`. It was silent before midnight, and resolved itself at 06:00 exactly when the night was late. The deadline
is now the first 06:00 after the oldest unfinished job's submission.

## Retrying failed jobs

`--retry-failed` deletes a failed job and submits it again under the same request id. Keeping the old record would need a second id scheme, and
every total would have to skip superseded jobs. The cost is the failed job's history, so the command prints its reason code.

## The page on a follower

A browser drops the token on a redirect to another origin, so the page used to move to the leader, and froze when that died. Cross-origin
requests would need the browser to trust every coordinator's certificate. A follower now relays the page's requests instead.
