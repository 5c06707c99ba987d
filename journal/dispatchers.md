# Dispatchers, and where a night on 1,000 workers spends its time

All figures are from 125 machines of 3 cores with 8 workers of 256 MiB each, TLS and input fraction 0.02, unless stated.

## Problem

After fleet-regression.md the night was no faster than at 8a89c63. At d79a979d, two nights took 35.4 and 25.9 s from the first driver's start to the
last publication. The second was profiled with `perf` for 20 s:

| CPU-s | A typical machine | Each of the 3 busiest hosts of drivers |
|---|---|---|
| Total | 33.4 of 60 | 17.2 |
| JIT compilers | 6.5 | 4.1 |
| Tasks | 7.4 | 1.0 |
| Transport threads | 6.8 | 5.6 |
| Driver thread | 0.5 | 3.4 |
| Garbage collection | 1.0 | 2.3 |
| Network tunnel | 4.5 | |

The median load task of a 1B-edge job ran 1.2 s and waited 5.8 s for its driver. The hosts had 24 to 29 MiB of live heap in an old generation of 31 MiB.

I had expected handshakes to dominate everywhere. Bouncy Castle took only 0.8 s of a typical machine, and the compilers were the surprise: the code cache of 22 MiB
could not hold a TLS worker's 20.5 MiB of code, 70% of it profiled code of methods that had run twice. Each worker therefore unloaded code about every 15 s, in a full
collection of 100 to 700 ms, and compiled it again. Higher C1 thresholds and less inlining leave 13.6 MiB (first-night.md). Also, 975 of the 1,000 warm-ups had been
cut off in their first jobs, so the first pass now has 240 s.

## Options

| Option | Decision |
|---|---|
| Calls in both directions on one connection | Not built. It halves a host's 2,000 connections, and needs multiplexing |
| TLS session resumption | Not built. The handshake already uses a pre-shared key, so it could only drop the key exchange, and forward secrecy with it |
| Routing all small messages over a grid of workers | Not built. Records on a forwarding machine would count against its cap |
| Dispatchers for the calls of drivers | **Chosen.** A host has about 64 connections, and a dispatcher's connections to its group serve all jobs |

Dispatchers are below `DriverEnvironment`, so the driver and the simulation do not know them. They add only delays and duplicates, which the simulation injects.
They replaced the collectors of part lists and the limit on a worker's calls to a host. `FaultCampaignIT` and `FaultScenariosIT` passed at 7c416653 with dispatchers
forced on, and the warm-up and `WorkerNodeTest` use them for every other job.

## What went wrong

The first version repeated any call directly after a second, and allowed 6 times as many requests. The typical machine's compilers fell to 3.0 s in 16 s, and a
healthy host's process to 6 s. But the hosts of the large jobs got 1,000 sketches of 32 KiB at once, became slow, and so got a direct connection from every
worker as well. Their heaps stayed at 37 of 39 MiB after full collections, and one job needed three drivers. The two nights took 37 and over 50 s.

| Change | Effect |
|---|---|
| A slow call probes its dispatcher, and is repeated directly only if that is silent for 0.7 s. A host starts at most 128 such calls per second | An overloaded host gets no further connections |
| Sketches have a Huffman code, and batches at most 32 KiB | A notification is about 3 bits per register instead of 8 |
| A host delays its reply while its queue is long | A dispatcher holds back the next batch |

With these, a host of 300 local workers and 897 concurrent load tasks had 16 to 18 MiB of live heap. Their separate gains are unknown.

## Other changes

| Change | Measurement |
|---|---|
| Whether an attempt reads locally is computed once, not in each pass | It was 88% of the driver's samples on 2,000 simulated workers |
| Inventories name fsynced replicas, and a pass scans a bounded number of blocks | Recovery of a 30B-row job in the simulation: 8.6 s of driver CPU before, 2.2 s after |
| A small input gets a load task per cap; tasks return to connected workers; first drivers go to the same hosts | Together with dispatchers and the JIT changes, from the driver's start to publication: a 500,000-edge forest 4.0 s, then 2.6 s; a 600,000-point k-means 3.8, then 1.4; a 700,000-edge weighted matching 6.3, then 4.6 |
| A restarted worker skips its warm-up even without blocks | 16 local workers, all nodes killed 1.5 s into a 1 GB night: 45.5 s before, 21.1 s after, on a busy machine |

The warning that a TLS record is too long came from a peer that closed its connection within a record. The server then read on to discard the body, from a buffer
that the failed read had left unflipped. No such byte could pass authentication.

## Results at dfbc99ab

Both builds ran side by side on the same machines, and the nights alternated. Times are the client's, in seconds. The budget ended after two pairs.

| Measurement | 8a89c63 | dfbc99ab | Target |
|---|---|---|---|
| Fleet night: first, second | 27.9, 22.5 | 29.4, 23.5 | 2x faster: **missed** |
| The third night, with a rack lost, the leader killed, one machine paused and one slowed | | 31.4, or 1.34x the second night | 1.25x: **missed** |
| A small forest, weighted matching and k-means | | 3.7, 6.0, 2.4; on the cluster 2.4, 4.5, 1.7 | 2: **missed** |
| 0.9 GB uploaded to 16 machines, after a restart | 23.0 | 13.8, 11.9 | |
| The same when every node loses power at 5.7 s and restarts 4 s later | 36.9 | 31.8, 39.2 | 12 more: **missed** |
| Driver CPU on 2,000 simulated workers of 16 cores, 30B rows, on a busy machine | | Map stages 0.3 to 0.5, reduce stages 0.3 to 0.9, loading 3.3 | 0.5: **partly met** |

All jobs succeeded. Forests and matchings have the same digests in both builds and under faults, and k-means within each build.
Weak scaling and a machine per worker were not measured.

**The fleet night.** Loading is faster and the rounds are slower. In the second night the three largest jobs were accepted after 9.1 to 9.6 s instead of 10.0 to 14.1 s,
and then took 10.4 to 12.6 s instead of 6.2 to 7.0 s. Their first rounds, which start before acceptance, now overlap less with it, so this overstates the difference:

| Sum of the rounds, s | 8a89c63 | dfbc99ab |
|---|---|---|
| 1B-edge forest | 10.7 | 10.1 |
| 1B-edge matching | 10.8 | 12.1 |
| 200M-point k-means | 8.2 | 13.4 |

k-means ended last. It has a third seeding round, and with several reducers of the weights every map task repeats the reclustering, which takes 2.9 s instead of 0.5 s once.
Estimating the merge from the sampled rows still planned two reducers, so I dropped that change. The small matching spends 2.4 s in its one merging task.
The simulated driver still orders 57,000 stores, mostly while loading, when the input-fraction cap is still small.

**Power loss.** The logs of the 39.2 s night show the following:

| Seconds | Step |
|---|---|
| 5.7 | Progress before the power loss. The large uploads were not yet fsynced, and were repeated |
| 4.3 | Downtime |
| 6 | JVM start and election, on coordinators of one core |
| 6 | The leader replays 1,080 log entries on a cold JVM. The followers took 1 and about 3 s |
| 2.5 | Registration and new drivers |
| 14.5 | The night again, on cold workers |

Skipping the warm-up removed the longest wait, but the rest needs fsynced upload chunks and a faster start of a coordinator.
