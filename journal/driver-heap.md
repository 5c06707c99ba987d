# A driver's heap on 10,000 workers

## Problem

A job with a task per worker in each of six rounds kept 96 MiB in its driver on 10,000 simulated workers ([relay-tree](relay-tree.md)). A worker of 256 MiB has a heap of 40 MiB.

## What takes the heap

Class histograms of `ControlPlaneBenchmark`, before and after its driver is stopped, give about 1.1 KB per task with its block, and 0.9 KB per worker of the cluster, used or not.
No class has more than a fifth of either.

| Option | Result |
|---|---|
| Forget committed rounds, and replay their manifests after a loss | Not built. At full width the workers' entries (9 MiB), the load (13 MiB) and one round (11 MiB) would still exceed the heap (derived) |
| Drop the keys of committed tasks, and share equal resources | About 10% (derived). Not built |
| Create a worker's entries on first use | Up to 4 MiB at 10,000 workers (derived). Every pass reads them for all workers, so it needs other passes too. Not built |
| **Limit the job's width by the driver's heap** | **Chosen.** `WidthPolicy` allows 2,280 slots to a heap of 40 MiB on 1,000 workers, 2,110 on 2,000, and 762 on 10,000 |

A heap of 256 MiB allows over 10,000 slots, so the limit changes no cluster that has been run. Like any width it is a preference: a plan that needs more tasks gets them.
The load has its own limit of 4,660 tasks in that heap.

## Result

The driver of a job of 762 slots on 10,000 workers retains 18 MiB, half of it for the workers' entries. At full width it still retains 89 MiB, with the compact object headers that workers use. The benchmark takes that width from `WidthPolicy`, because its algorithm is a model with a fixed task count.
It does not run in a heap of 40 MiB, and no test runs the limit within a whole job.

## The 52 s after a driver's stop

That job ended 50 s after its driver was stopped, which [relay-tree](relay-tree.md) left unexplained. The leader waits for three heartbeats without the driver, and the interval was 10 s for a host and 20 s for any other worker.
Limiting the hosts' interval to 1 s gained only 7 s, because a worker whose driver has stopped reports none, and so got the long interval. It now keeps the short one while the leader expects a driver there, and the job ends after 4.8 s.
Hosts are few, so that adds little to the leader's 1,000 heartbeats per second.
