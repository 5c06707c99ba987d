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
