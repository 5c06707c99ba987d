# One account for a node's heap

## Problem

A worker of 256 MiB has a heap of 36 MiB. Each earlier crash had added a budget of its own, and those summed to over twice the heap. Load tasks, wide footers, part buffers and table metadata were in none.
Bugs 540 to 546 in [bugs/memory](bugs/memory) followed from that.

## Options

The largest single items do not fit together: 16 MiB for a driver, and 3 to 6 MiB each for a wide attempt, its footer, a listing, a download and a message. So some must wait for others, without a cycle.

| Option | Result |
|---|---|
| Fixed partitions | Not built. Messages would get under 2 MiB instead of 9, also on an idle worker |
| One total, and each use may always hold one reservation | Not built. It cannot deadlock, but its sum is again that of the largest items |
| Charge a driver as it grows, and replace it when it cannot | Not built. Its successor would replay to the same point, and use up the job's attempts |
| **Levels with nested ceilings** | **Chosen** |

## Decision

`HeapAccount` grants each `HeapUse` up to its former limit. A use has a `HeapLevel`, and a holder waits only for later levels.
A level and all earlier ones stay below its ceiling, so the last level can always proceed, and by induction every level can. The ceilings rise from 36% of the heap for loading drivers to 70% for inbound messages.
The cache of output records has a further sixteenth. That leaves 8 MiB of the smallest heap, of which classes and the directories of jars take 6 to 7. `HeapAccountTest` asserts both the sum and the progress of each level.

A request above what the earlier levels leave is charged only that much, and runs alone in its level. That keeps every documented limit, but its real size can exceed its charge. The estimates are generous to make up for it.

A driver learns its demand in steps: files, columns, then tasks. If its reservation cannot grow, it discards its state and queues for the larger size, so it never waits while it holds heap.
`HeapDemand` has the sizes, from dumps: 1.15 KB per load task in the driver, 370 bytes per block on each holder, and 20 bytes per retained run.

The account replaces `MemoryAccount` with its seven instances, `ColumnBudget`, and the semaphores of `TaskService`, `MetadataPermit`, `InputLister`, `DownloadHeap`, `RequestHeap` and `RequestBuffer`.

## What it does not charge

- The index of a worker's blocks and the statuses of its attempts are charged to the hosts of their drivers. That holds on average if workers are alike, and not for a small worker among large ones.
- A driver's rounds are estimated as six of its full width. A k-means job with many more passes exceeds that.
- Replies and calls at their sender, decoded stage messages that wait for their thread, and the runs of queued attempts have limits per message and per driver only.
- Idle connections, small listings and read streams have limits on their numbers, or on those of their tasks.
- `ListingBudget` still admits one large listing per host at a time, because a driver knows its size only afterwards.
- Native buffers keep their fixed pools within the reserve of [worker-memory](worker-memory.md).

## Measurements

All are from one heavily loaded machine.

| Run | Result |
|---|---|
| The cluster of bug 540, two of them on each pair of cores | 8 batches without ballast had at most 23 MiB live, against 31 before. 16 batches passed with 8 MiB of ballast, and 10 MiB crashed in the second |
| 39 jobs at once on three workers: six parts of the widest columns, 600 `worker://` parts, and a Delta table of 8,000 columns. Each worker is killed once | All succeed, in plaintext with one core and with TLS and three cores |
| A fleet night of scale 0.02 on four workers and four cores, three alternating runs, in seconds | First night 14.0, 15.2 and 15.2 before; 15.4, 17.3 and 14.6 after. Second night 7.3, 7.7 and 6.9 before; 6.8, 7.8 and 7.6 after. The later build has other fixes too |

No cluster of 1,000 workers was run again.

## A mistake

`TransportResources` first took the account inside the factory of its own `NodeLocal`. That threw "Recursive update" at the start of some nodes, whenever both variables shared a bucket. `NodeLocal` now permits it.
