# What the fixes of the bug rounds cost

## Release 3.0.0

`bench/night --seed 5309 --runs 2` alternated with release 2.0.0, three times each, on an otherwise idle machine. Every run's results were valid. Nothing was tuned or profiled.

| Commit | First night, in seconds | 2.0.0 | CPU time of the whole run, by the medians |
|---|---|---|---|
| 0dc95e66 | 10.6, 9.16, 9.33 | 8.84, 9.26, 7.98 | 1.09x |
| 81cb95a9 | 11.0, 11.2, 10.2 | 10.1, 9.23, 8.29 | 1.17x |
| 956aa9e3 | 10.4, 10.4, 9.87 | 9.30, 7.98, 7.58 | 1.19x |

The series ran on different machines, so their differences may be noise. Each bug's file has its own cost.

## Release 5.0.0

`bench/night --parts 200 --runs 2 --costs --seed 8127` on 16 cores of an otherwise idle machine. Commit 4dc3f606, before the fixes of bugs 501 to 568, alternated four times with 2cf636a3. Every result was valid.

| Commit | First night, s | Second night, s | Median CPU-s: first; second | Highest `VmHWM`, MiB |
|---|---|---|---|---|
| 4dc3f606 | 10.97, 10.51, 9.76, 9.05 | 10.30, 9.74, 9.63, 8.51 | 152; 146 | 219 |
| 2cf636a3 | 10.57, 10.33, 9.91, 10.93 | 9.91, 8.81, 9.52, 9.61 | 157; 143 | 218 |

The medians differ by 1.03x and 0.99x, well inside the ranges. Two counters rose beyond their ranges, and neither was profiled:

- The workers' fsyncs rose from 5,793 to 7,354 per night, because of the witnesses of bug 536 ([measured since](witness-fsyncs.md)).
- The client's CPU time rose from 5.45 to 6.92 s. One candidate is the extra serialization of each offer (bug 626).

A second series with the same command, on a noisier machine, covers the later fixes too. Every result was valid.

| Commit | First night, s | Second night, s | Median CPU-s: first; second | Highest `VmHWM`, MiB |
|---|---|---|---|---|
| 4dc3f606 | 10.77, 14.65, 10.67, 9.53 | 9.27, 13.33, 10.93, 9.21 | 158; 150 | 221 |
| abf62993 | 11.76, 14.01, 12.57, 9.88 | 11.30, 12.48, 9.40, 9.01 | 181; 154 | 220 |

The medians differ by 1.13x and 1.02x, and the ranges overlap. The pair with the least wait for the host's cores gives 1.04x and 0.98x. Beside the two counters above, the requests of the first night rose from 13,290–14,232 to 14,436–15,159.

A third series, again on a noisy machine, has seven alternating, verified pairs.

| Commit | First night, s | Median CPU-s of the first night |
|---|---|---|
| 4dc3f606 | 9.83, 10.72, 8.88, 10.76, 11.98, 10.78, 13.52 | 158.5 |
| 4fe159d6 | 11.19, 11.55, 9.95, 11.79, 10.68, 13.71, 11.68 | 169.8 |

The medians differ by 1.07x, and those of the second nights by 1.04x.

### The profile

Sequential runs cannot resolve 5%, so clusters of 4dc3f606 and b6e0910d ran the same three nights at the same time on the same 4 cores, under `perf`. Each had 4 warmed-up workers, and the night had scale 0.3.
The reference checkers did not run.

| CPU-s of three nights | 4dc3f606 | b6e0910d |
|---|---|---|
| Workers | 45.0, 42.4, 40.4 | 45.7, 42.2, 40.0 |
| Coordinators | 9.2, 7.2, 6.6 | 9.7, 7.5, 6.8 |
| Client | 2.9, 3.3, 3.2 | 3.0, 3.4, 3.5 |

**At that scale the fixes cost 1% of the CPU time,** and 2% in the first night. The makespans differed by at most 1.2%, but clusters that share cores would hide a longer wait. That scale has 2,300 parts instead of up to 8,000, and a quarter of the witnesses.

| Suspect | Finding |
|---|---|
| More requests | 302 of the workers' 401 further requests in the second night are the witnesses' `StoreCatalogVersion`. Their handlers take about 0.3 CPU-seconds |
| The extra serialization of each offer | Skipping it for 8,000 parts took a cold client's listing thread from 514 to 492 ms, as medians of five runs whose ranges overlap. It stays |
| A log entry per job for its markers | The coordinators' `JobTable` takes 0.1 CPU-seconds more, and their Raft messages did not rise |
| The demotion of narrow stages | The sampler's thread is not among the differences above 0.1 CPU-seconds |
| Smaller pages of capped jobs | Not tested, because 4 workers have no cap |

### Against release 4.0.0

Commit 59f6c201's `bench/night --checkout CHECKOUT --parts 200 --runs 2 --costs --seed 8127 --input DIRECTORY` alternated between both versions, on one input and 16 cores of an idle EPYC.
Every digest was verified. An untimed pair came first, with first nights of 14.08 and 10.85 s. The CPU time is that of the workers, the coordinators and the client.

| Commit | First night, s | Second night, s | Median CPU-s: first; second | Highest `VmHWM`, MiB |
|---|---|---|---|---|
| e5b07db2 | 11.92, 10.98, 11.21, 10.60, 11.45 | 11.43, 9.95, 10.49, 10.22, 10.78 | 170; 160 | 220.5 |
| 59f6c201 | 10.72, 10.29, 10.15, 10.37, 9.64 | 10.00, 10.43, 9.29, 9.90, 9.27 | 152; 149 | 219.0 |

**With all fixes, the night is no slower than in the release.** The medians are 0.92 and 0.94 of the release's. The new version won every first night and four of the second ones, but both pairs of ranges overlap.
Its workers sent 5.5 to 6.1 GB in 66,000 to 69,000 messages, against 7.2 to 8.2 GB in 78,000 to 85,000.

The client still takes 6.0 to 6.9 instead of 5.0 to 6.2 CPU-seconds. The profile at scale 0.3 did not reproduce that difference, so its cause is unknown.

## The later fixes of release 5.0.0

Each pair of rows is a series that alternated two commits on an idle EPYC of 32 cores, with `bench/night --parts 200 --runs 2 --costs --seed 8127`. All runs exited with 0, and the later series also kept the lines that report every result as valid.

| Commit | First night, s | Second night, s | Workers' median CPU-s: first; second |
|---|---|---|---|
| b6e0910d | 11.85, 12.23, 11.95, 10.32 | 11.15, 11.05, 10.19, 9.36 | |
| 1838b468 | 10.58, 12.21, 10.80, 10.91 | 9.39, 10.69, 10.25, 11.06 | |
| 61420fb2 | 11.23, 10.10, 11.08, 10.39 | 9.60, 10.36, 10.66, 9.11 | 144.7; 136.8 |
| 99d5f0d5 | 10.16, 11.42, 9.95, 11.47 | 9.90, 10.34, 9.74, 11.36 | 144.1; 136.0 |
| 61420fb2 | 10.69, 10.40, 10.63 | 9.53, 8.95, 10.07 | |
| ed9f2734 | 11.83, 10.05, 9.92 | 10.57, 10.29, 8.31 | |
| a2a81b1b | 10.12, 11.67, 10.71, 11.53 | 9.81, 10.94, 10.47, 10.96 | 148.7; 140.9 |
| 2cf522e6 | 12.10, 12.67, 12.06, 10.40 | 10.64, 10.20, 10.06, 9.92 | 160.8; 137.5 |

The medians of 99d5f0d5 are 1.005 and 1.014 times those of 61420fb2. Those of 2cf522e6 are 1.086 and 0.946 times those of a2a81b1b, with equal CPU time over the whole command (0.997).
Its first nights were slower in three of four pairs, which neither shows nor rules out a cost. One commit's runs vary by 11 to 17%, so a cost of a few percent would not show. That night has no conditions, names or faults, which most of those fixes concern.
