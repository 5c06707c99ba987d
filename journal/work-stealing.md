# Slow holders and added workers

## Problem

In the production night most machines were idle for 28 s while a few finished their loads. A `worker://` part could be loaded only by its holder. A scan with more tasks than cores had the opposite fault:
its next task went to whichever worker became free, so most tasks read remotely. And a k-means job kept the task count of its first plan, so workers that joined stayed idle and it took 1.8 to 2 times as long.

## Queues per holder

A task of 16 MiB or more waits for the workers that hold its input. Another worker takes it if the transfer, behind the earlier ones from that holder, ends before the holder would start its last task.
The holder's time per task is the largest of the stage's mean, its own latest task and its oldest running attempt, so a slow holder is recognized before it finishes anything.
A load takes only workers that no job uses, because remote text costs both sides CPU time. Queued and straggling loads can now move too.

Virtual times of `WorkStealingTest`: 8 workers with 768 MB each, one of them five times slower.

| | Before | After |
|---|---|---|
| Load with the slow holder | 44.4 s | 13.2 s |
| Remote scans among 48, with equal workers | 38 | 0 |
| Scan with the slow holder | 5.3 s | 5.3 s |

The model charges a holder nothing for serving a remote reader, and a remote scan no time. So the first row is an upper bound, which holds only if the holder's cores are slow and not its disk or link,
and the last row shows only that waiting for holders costs nothing. None of this was measured on separate machines.

My first version emptied one queue after another, and still had 17 remote scans. A worker that holds a replica owns several queues, so the first queues took the cores of the last. Queues now take turns.

## Tasks per core

Each further k-means task repeats the index of the centers and shuffles another set of totals. So a scan gets up to four tasks per worker only if each lasts 0.5 s and the merge grows by under 3% of the scan.
In practice that selects inputs with many dimensions. Matchings scan at about 10 ns per edge, which is under 0.1 s per core at every size in the design, so they keep one task per worker.
The forest's planner is unchanged: it gains from the queues only where it already plans several waves.

## Added workers

| Option | Decision |
|---|---|
| Always plan several tasks per worker | Four waves serve only four times the workers, and every healthy job would pay for them |
| Change the limits without a new driver | A successor could then not tell which plan a round followed, unless the log has a new kind of entry |
| **Log new limits, as after a loss of workers** | **Chosen.** It keeps the committed rounds, and costs a driver's start and the running round |

`GrowthPolicy` predicts the remaining rounds from the last map stage, and the transfer from the share that the present workers would send in every round. It requires a quarter more workers than
the driver has started with, so the end of other jobs never replaces a driver. Only k-means takes part. A graph job scans faster than a link sends, and its program may be unable to keep its rounds.

With 2 workers that 3 others join at acceptance, the reproduction reported a slowdown of 0.94 against 5 workers from the start, with an equal digest. That is one run on shared cores, and so within the noise of 1.
The first round cannot use the new workers, so the expected value is about 1.25.
