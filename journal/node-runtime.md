# The node runtime, and real nodes under seeds

## Problem

The [seeded simulation](simulation.md) ran the real driver and leader, but models of workers and disks. It covered 4% of the worker's lines and 1% of the
block store's, its models had drifted, and no test dropped unsynced writes. The server read clocks in 34 files and started threads in 30.
The engine is about to be rebuilt, so the interfaces had to exist first.

## Decisions

**A thread knows its runtime.** `NodeRuntime.getCurrent()` returns the runtime that created the calling thread; production pays one test of a static flag.
The alternative, a constructor parameter, is more explicit. It would have changed most constructors of the server and their tests, and static helpers such as
`DiskPermit` and `Waits` have no constructor. The cost of the choice is that an object must be created on a thread of its node. Mutable static fields became `NodeLocal`s.

**Blocking code stays.** Every simulated thread is a virtual thread with its own scheduler, set through a JDK-internal constructor. A step, from a wake-up to the next wait,
is an event in one priority queue, beside timers and packets. Each wake-up is delayed by up to 50 µs, and under two thirds of the seeds sometimes by up to 10 ms.
The JDK's locks, queues, futures and pools run unchanged.

**A timed wait is an untimed wait and a virtual timer that interrupts it.** The timer runs the thread at once, so a real interrupt is not taken for the timeout.
One case remains: an interrupt is lost if it arrives after a signalled `Condition`'s timeout, while another thread still holds the lock. Two alternatives were rejected without being built.
A Java agent that rewrites `System.nanoTime` inside the JDK needs no conversion, but also changes the test runner and the collectors' threads. One generic method that takes `latch::await` with a long timeout
leaves a real JDK timer for each thread of a killed process.

**Each thread, socket and disk has its own random numbers,** and ties are broken by its id. With one generator, `ThreadPoolExecutor.shutdownNow` or any loop over a `HashSet` of
objects would change the run, because identity hash codes differ. `SchedulingTest` wakes threads in such an order.

**Nondeterminism fails the seed,** with a stack: a wait on the real clock, a thread started directly, a wake-up from outside, or a contended monitor whose owner waits.
The JVM wakes a monitor's contenders from a thread of its own; in the prototype that changed 30% of the replays. `BlockWriter`, `BlockQuarantine`, `TaskScheduler`, `TableDigester` and
`CatalogPositionFile` now use a `ScopedLock`. `RuntimeUsageTest` forbids the direct calls in the byte code.

**The file system is not Jimfs.** The prototype used it, but a power loss needs a second, durable state for each inode, and hooks on fsync, on directories and on each call. A wrapper would have had the
same provider, path and channel classes, and a shadow tree besides. Path syntax and globs are the JDK's. `FileSystemConformanceTest` compares 10,000 random calls with the real file system.
The model promises only what POSIX does. Pages, sizes and the changes of different names survive independently, a rename is atomic, and an fsync covers only what preceded the call.
The first version let a new file survive on a name whose rename was lost, which made a durable file vanish; changes of one name are now ordered.

**The network is TCP, not messages,** so that any framing runs on it: a window of 256 KiB, short reads, shared bandwidth, retransmission during a partition, FIN after a kill, and silence and then RST after a power loss.
`StreamSelector` adds readiness for a transport with one event loop. `RuntimeContractTest` and `SelectorContractTest` run the same checks on both implementations.

## Cost in production

`TransportBenchmark`, both ends on one core of a busy machine, alternating with release 3.0.0:

| | Runs | 3.0.0 | With the runtime |
|---|---|---|---|
| Plaintext, `sendfile` | 8 | 1.28-2.97 GB/s | 1.01-2.31 GB/s |
| TLS | 6 | 0.78-1.04 GB/s | 0.80-1.07 GB/s |
| Median latency of a call | 14 | 19-24 µs | 19-23 µs |

The plaintext ranges suggested a loss. Running both versions at the same time on one core, so that they share the noise, showed none. In four pairs, a MiB took 840 and 830, 668 and 680, 823 and 845,
and 795 and 795 µs of CPU time, old and new. A call took 26.2 to 27.7 µs in both.

## Results

One simulation thread, on a shared machine:

| Scenario | Seeds | Failures | Speed |
|---|---|---|---|
| 3 storage nodes: 227,916 durable replicas and 39,297 fences checked | 5,000 | 0 | 31 seeds/s |
| 3 to 6 `WorkerNode`s and `CoordinatorService`, 4 jobs | 1,000 | 0 | 3.8 seeds/s |
| The same with 2,000 workers | 1 | 0 | 19 s, 5.5 GB resident |
| The same with 10,000 workers | 1 | 0 | 194 s, with a heap limit of 28 GB, which it reached |

The wide runs have tiny inputs and last one virtual second, so they show only that the nodes fit. The trace hash of 60 cluster seeds was equal in three JVMs.
JaCoCo on 300 storage and 60 cluster seeds: 74% of the lines of `storage`, 53% of `worker`, 58% of `driver`, 38% of `coordinator` and 50% of the server, without the model-based simulation.

Deliberate defects, 300 storage seeds each:

| Removed | Failing seeds |
|---|---|
| The fsync of a block file | 300 |
| The fsync of the block directory | 291 |
| Aborting stale writers in `listBlocks` | 147 |
| The lease check after a writer registers | 63 |
| The check of a deletion against the listed epoch | 2 |

## Findings

- **The data directory's own entry could stay unsynced.** 5 of 1,500 storage seeds lost a confirmed block. In the one that was traced, the first start had ended between renaming the identity file and the fsync of the parent, and no later start repeated that.
  `DataDirectory.open` now always syncs both directories, and 0 of 4,000 seeds failed. ext4 hides this by committing its journal in order.
- **A restart forgot a failed fsync.** Linux marks the pages clean, so the next process verified them in the cache, synced nothing and confirmed the block. Random seeds did not find it; `FailedFsyncTest` scripts it.
  `BlockSyncer` now evicts the pages, so any later verification reads the disk. A never confirmed file is then discarded instead of being rescued from the cache.
  A kill between the failed call and the eviction still left the pages, so `BlockVerifier` also evicts a file before its first verification. Each restart therefore reads its blocks from the disk, in the background. That cost was not measured.
- **Three causes of diverging replays:** the static pool of `FetchExecutor`, whose threads outlived a seed; the process id in a registration, whose varint had another length in another JVM; and, suspected,
  the times of real input files, which are now on the simulated disks.

## Not simulated

Raft, because Ratis owns its threads: `SingleMemberLog` stands for it. HTTP, so uploads, downloads and the API; S3; TLS, which no scenario enables. Computation takes no virtual time, and a thread is preempted only
where it blocks or calls the disk, so a race between two steps without such a call needs an explicit `parkNanos`, as in `StorageNode.checkLease`. Heap limits are not modelled.
