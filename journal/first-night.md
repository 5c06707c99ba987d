# The first night of a cluster

## Problem

The 10 GB night took 9% longer than in release 1, with 27% more CPU time, and no one had profiled it.

## Profile

`perf` sampled every process of 8 workers on 8 cores of a busy machine, during three nights at scale 0.35. The figures are core-seconds.
The columns are from separate runs, in which unchanged kernels differed by up to 10%.

| Part | First night: d79a979d, release 1 | Mean of the next two |
|---|---|---|
| All | 64.8, 61.9 | 54.7, 49.1 |
| Workers' C2 threads | 5.3, 3.8 | 3.4, 1.7 |
| The interpreter | 3.1, 2.1 | 1.7, 0.7 |
| Workers' garbage collection | 0.9, 0.4 | 0.6, 0.3 |
| k-means | 16.8, 16.0 | 14.4, 14.4 |
| Operating system | 8.4, 9.5 | 8.5, 8.3 |

I expected the third seeding round or the new health probes. The cause was the two JVM options that had kept workers within 256 MiB
(worker-memory.md):

- **A code cache of 20 MiB.** The JVM derives a timeout for unused code from the rate at which the cache fills. It was under 3 s during the
  warm-up, so the kernels of one job type were unloaded while the next type ran, and compiled again in the night.
- **No huge pages.** Message handlers run C1 code with cold caches, and TLB misses are a large part of their time.

## JVM options

Each cell is the first night of a new cluster of 16 workers on 16 idle cores, as seconds / core-seconds of all nodes. This series used
scale 0.01 by mistake, so it shows the fixed costs alone. Each row after the second adds to the one above.

| Version | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Release 1 | 1.94 / 18 | 1.92 / 19 | 1.68 / 16 |
| Before, with two more k-means jobs in the warm-up | 2.47 / 26 | 2.28 / 23 | 2.39 / 23 |
| Huge pages, on coordinators too | 2.53 / 25 | 2.12 / 21 | 1.93 / 19 |
| `NmethodSweepActivity=1`, four warm-up passes and lower thresholds; not separated | 2.35 / 23 | 1.82 / 18 | 1.81 / 18 |

The warm-up now takes about 35 s instead of 25 s.

| Further change | Result |
|---|---|
| 90% of the lines in C2's log of a first night were for methods with few loop iterations, mostly callers of kernels. Nine more are left to C1, and `Tier4CompileThreshold` is 100,000 again | C2 took 1.3 instead of 2.4 core-seconds on 4 workers |
| `Tier3InvocationThreshold=3000` and less inlining in C1, which reduce a TLS worker's code from 20.5 to 13.6 MB | The 10 GB night took 119 and 111 core-seconds against 113 and 99, in one run each. Only workers with TLS and under 512 MiB use them |
| `sun.misc.Unsafe` with a bounds check in the k-means arrays | C2 took 2.4 instead of 4.3 s in `bench/tasks`, and the kernels were no faster. Dropped, because the API is deprecated |
| k-means batches of 1,024 or 2,048 rows; `SuperWordAutomaticAlignment=0` | 3% to 4% of k-means, which is within the noise. Dropped |

Without a warm-up, a first night of 4 workers at scale 0.1 took 94 core-seconds with the new thresholds and 101 with the old ones.

Two workers without TLS peaked at 256,948 of 262,144 KiB in 50 minutes of mixed jobs. With the compact C1 options they peaked at 251,864 KiB
in 29 minutes.

## Result

Commits 915eaee1 and 8a89c63 alternated on 16 cores of an idle machine (EPYC, family 25, without AVX-512), with the new seed 6421.
Commit 915eaee1 also has the changes of kmeans-scans.md, and others outside this entry. Its results passed `verify-batch`, and its digests were equal in all nights.

| Night | Release 1, s | Now, s | Release 1, core-s | Now, core-s |
|---|---|---|---|---|
| First | 7.89 (7.30-8.59) | 7.96 (7.45-9.31) | 112 (106-124) | 117 (108-137) |
| Second | 6.78 (6.69-7.91) | 6.75 (6.37-8.17) | 99 (96-112) | 100 (93-122) |

The regression is gone, but the target of 1.5 times faster is missed: the two versions take equally long.

## What limits it

The nodes keep 92% of the 16 cores busy. The target of 5.3 s needs about 78 core-seconds, and the kernels alone take 53 in isolation
(docs/benchmarks.md). The first night costs 15 to 17 core-seconds more than the second, and the second has about 47 outside that roofline.

A call-graph profile of 16 workers, in the third and fourth nights at scale 0.1 on a busy machine, shows no single cost to remove.
Request handlers took 6.7 core-seconds, drivers 4.2, heartbeats 2.5, block copies 2.4, the coordinators' handlers 2.2, asynchronous calls 2.1 and
page fetches 2.0. Encoding and decoding messages took about a fifth of the handlers' time. Most of the rest would fall only with fewer requests per job.
Coordinators have no warm-up, and spend 3.5 core-seconds more in the first night than in the third.
