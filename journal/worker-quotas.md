# Workers own their blocks

Release 4.0.0 replaced quotas; see [write-grants](write-grants.md).

## Problem

A task asked the driver before each block, and the driver ordered each copy and each fsync: three calls per block, all through one thread. In
the production night, acceptance came 50 s after parsing. A limit of 256 pending requests per job explained about half of that.

## Steps

The figures are from `ControlPlaneBenchmark`, one run each on a busy machine, so the message counts are exact and the CPU times are hints.

**1. Limits from the host's size** (266253c). Pending copies grow with the heap, and updates with the cores. Third input replicas and repairs
got lower limits than the copies that a commit waits for. On 32 machines this alone gained nothing: one night took 73.5 s against 60.6 s at
8a89c63. The old limit is 8 requests per machine there, and page-cache allocation dominated both runs (page-cache.md).

**2. Quotas** (2688587). An attempt starts with up to 64 block ids, a record count and three successors, and its worker orders the copies.

| Job | Commit | Blocking requests | Driver CPU |
|---|---|---|---|
| 1B rows, 6 rounds, 2,000 one-core workers | 266253c | 16,825 | 8.4 s |
| | d702579, with step 3 | 2,133 | 5.1 s |
| 10B rows, 160 workers of 3 cores, fraction 0.12 | 266253c | 16,236 | |
| | ccc4293 | 2,299 | |

Most remaining requests come from the first seconds of loading, while the cap is still small. In the second job the writers ordered 21,031
of the stores. Both jobs include a driver failover and third replicas after 1.5 s, whose stores the driver still orders.

**3. One pass per stage** (d702579). Waiting tasks are in queues, a task compares its holders with the top of a heap, and healthy workers get a
keepalive instead of polls. A 5 GB night on 64 workers of one 32-core machine is bound by the cores, and did not change with steps 2 and 3:
the third night of a cluster took 10.2-11.2 s before and 10.8-12.0 s after, in three alternating runs each. The steps were not timed separately on real machines.

## Options for a quota

| Option | Decision |
|---|---|
| Divide each machine's cap among its workers once, and let a full store refuse | Not built. The cap grows during loading, and a result as large as its input needs machines far from its writer. Jobs that pack tightly would have been refused |
| Allocate single blocks ahead, each with its second holder | Not built. Block sizes are unknown, and unused blocks would need deletions |
| Reserve a quota on the writer and its successors while capacity is spare, and single blocks otherwise | **Chosen.** Near the cap the old placement and rebalancing remain, so admission is unchanged |

The price is that the driver keeps its block table, and did not get smaller. A quota is charged to four machines although two use it, so it takes at most a
sixteenth of a slot's free share unless one block needs more. The writer enforces the quota; the receiving store checks only the lease, its incarnation and deletions.

## What went wrong

- The first version stopped granting quotas for good after one shortage. Every large load has one in its first second, because the cap starts from a
  sample. All tests passed; only the message counts showed 15,415 requests. A shortage now lasts until the cap has grown by half.
- A restarted worker answered the cancellation of an attempt that it did not know with "never ran". The driver then released the attempt's remote quotas
  without deleting their blocks, and one seed in 6,000 exceeded the cap. Updates now name the worker's incarnation.
- A reader that was already waiting for a hung disk was not helped by the leader's verdict: a small night took 5.8 times as long, and 6.1 times with a
  trickling link. Recomputing its input and duplicating the reader gave 2.7 and 1.5, in one run each. The leader needs about 3 s for its verdict, which is that night's whole length.
- Two scripted scenarios passed without their fixes at first: one never had its round committed, and the other compared the wrong attempt id.

## Not built

- **Relays** between the driver and 2,000 workers. No profile of a real fleet of that size exists for this design.
- **Hashing the result's first part during later rounds.** The ranges of a forest's prefix end together, so the hash would share a worker with the filter
  scan and delay it by as much. It needs a plan that leaves one worker free. The digest takes 0.5-0.9 s for 25M edges.
- **Durability in inventories.** A successor driver confirms each input replica with a request of its own, in the background.
- **Deletion with the next assignment**, and one network cost model for the planners and the driver.
- **A bound on reruns after a stall.** If a writer is overdue when its load ends, every load task whose output has no second replica yet is rerun. worker-parts.md says how the task count is bounded now.
