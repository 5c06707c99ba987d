# The 10 GB night of release 4.0.0

## Problem

`bench/night --parts 200` on 16 cores, as medians of three alternating, verified runs on an idle machine:

| Commit | 16 workers: first night; second, s | 200 workers |
|---|---|---|
| f8e8bc51, release 3.0.0 | 10.7; 9.4 | 193; 74 |
| 85471b4c | 11.8; 10.3 | 80; 37 |

The nodes' CPU time on 16 workers was 1.02 of the release's. The targets were a night 1.6 times faster with 0.70 of the CPU time, and 5 and 2.5 times that night on 200 workers.

## Profile

I expected idle cores or a bad order of jobs. But 15 or 16 cores are busy from the first second until the last, so only CPU time counts.
These are the nodes' core-seconds in one second night each, by `perf`, on an idle EPYC of family 25 that was slower than the one above.

| Part | f8e8bc51 | Before the changes below |
|---|---|---|
| All | 198 | 210 |
| Operating system | 36.8 | 37.9 |
| k-means | 22.5 | 21.6 |
| Forests and matchings | 15.3 | 14.2 |
| Parsing; page codec | 14.5; 11.8 | 11.8; 12.2 |
| Interpreter and its adapters | 16.0 | 21.4 |
| `java.util` and `java.lang` | 18.9 | 25.5 |
| C2 | 4.7 | 7.3 |

By thread, tasks took 97, block reads 14, drivers 11, the bulk connections 10, copies 9, input calls 9 and the control connections 8. The coordinators took 8, and the client 6 more.
Call graphs of 3 workers show nothing to remove at once. The largest single item that could go is a quarter of the block reads' time, in which each credit opens the file and reads its trailer again.

## Changes

| Change | Reason | By itself |
|---|---|---|
| The warm-up may take 60 s on a core of its own | In 30 s this machine ran 32 to 50 of the 80 jobs, while the release runs all | C2 took 7 to 10 core-seconds of the first night in three clusters, against 14 to 25 in three earlier ones. The start takes 55 instead of 34 s |
| No C2 for the `runtime` package | With a lower threshold, C2 inlined the transport into the selector's loop, and four such compilations stopped at the memory limit | Not measured |
| Part names are matched without streams | The client lists 8,000 parts twice, which took a quarter of its CPU time | Not measured |

## Without a gain that I could show

Unless stated, two clusters ran at once on the two halves of a 32-core machine, once per variant. Equal clusters took from 183 to 214 core-seconds for a second night.
**My first series seemed to gain 10% from every variant on the first half,** whose cluster started 3 s earlier. With the halves swapped, only pinning kept its gain.

| Option | Result |
|---|---|
| Huge pages for the heap and the code | 181 against 184 to 204 core-seconds on the first half, but 182 and 188 against 201 and 146 on the second. 3 to 5 MiB more |
| Also `MADV_COLLAPSE` on all anonymous memory | 226 against 201, and 9 MiB more |
| C1 after 30 calls, with a code cache of 32 MiB | 184, against about 200 for three default clusters, and 16 MiB more, which the budget lacks |
| Per-message code leaves its profiling tier after 2,000 calls, with most of the JDK kept from C2 | 187 against 183. On 200 workers, 1,855 and 780 against 1,713 and 741 |
| C2 thresholds 40 times higher, on 200 workers | C2 fell from 299 to 71 in the first night, but tasks rose from 295 to 810: the kernels are very slow in C1 code |
| Only C1 beside thresholds 10 times higher, on 200 workers | The pair had not ended after 260 s, against 200 s for others, and left no figures |
| An AOT cache without profiles; one worker | The warm-up's first pass took 16.1 instead of 17.6 CPU-seconds |
| The same with its profiles | 23.2, because C2 compiles every trained method at once |
| Profiles trained without C2, so that the JVM gives rarely called methods C1 code without profiling | 8,700 methods got such code, but the first pass took 24.0 against 19.7, with 12 MiB more |
| A linked class data archive for all nodes; 12 workers without a warm-up on 3 cores | The start took 0.8 instead of 1.4 CPU-seconds per worker, and the first night 9.8 instead of 10.1 to 10.4. 9 MiB more, and a training run |

**Pinning each worker to one core** saved 6 to 18% of the workers' CPU time and 3 to 9% of the makespan, in five nights of two pairs. It is not built: it applies only where workers
divide one machine's cores exactly, and it would keep a single job's compilers and I/O threads from the idle cores.

## Idle machines

Between production nights, the median of 160 machines used 0.11 of a core, with the network's tunnel and the monitoring script. The leader used 0.45, and a follower about 0.13.
I considered one probe transfer every 3 s while transfers are fast. But loss in what a worker sends shows only in its six predecessors' transfers, so by my estimate it would be found after about 20 s
instead of 9.5, beyond the documented 15. Nothing changed. The coordinators' probes of each other, every 50 ms, take about half of their CPU time in a night, which is under 2% of the night's.

## Result

`bench/night --parts 200 --runs 2 --costs --seed 52907`, with new clusters and verified first nights. The versions alternated on 16 workers; the 200 workers ran on another instance.
The release's runs waited 85, 33 and 8 s for the host's CPUs, warm-up included, and the others 2 to 6 s, which may favor the new version.

| Commit | Workers | First nights, s | Second nights, s | Workers' CPU-s: first; second | Of which JIT | Messages of a second night |
|---|---|---|---|---|---|---|
| f8e8bc51 | 16 | 13.9, 13.2, 13.3 | 12.5, 12.3, 11.7 | 187; 168 | 9; 6 | 48,000 |
| 86602756 | 16 | 12.4, 12.2, 13.0 | 13.2, 13.8, 11.8 | 175; 185 | 9; 7 | 86,000 |
| bf1e0cac | 200 | 94.9, 70.4, 70.1 | 34.4, 37.5, 32.9 | 1,099; 532 | 410; 158 | 146,000 |

**All targets are missed.** The first night's regression is gone, and the second night's remains, within ranges that overlap.

## Left

- 16 workers send 8 GB per night, of which one copy of the input is about 3.5. The release sends 7.5. How much of the rest is remote scans was not measured; where all cores are busy, those only cost CPU time.
- In one night at scale 0.4 on 6 cores, they sent 4.0 GB for 4 GB of CSV. 466 blocks were written remotely although the fraction was 0.75, and 261 of 1,092 attempts were cancelled. Both may explain some of those bytes.
- They send 1.8 times the release's messages, although a stream's frames and a call are not equal work.
- A read stream could keep its file open between credits.
- On 200 workers, the second night still opens 4,900 connections.
- Accessors that are cheap in C1 code would allow higher C2 thresholds, and so less compilation on a cold worker.
