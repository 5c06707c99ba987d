# What the redesigns of release 4.0.0 cost

## Problem

The fixes of release 3.0.0 made the night slower. Block checksums, recorded listings, the node runtime, the counters and the package moves
all touch hot paths, so they were timed before any work on speed.

## Measurement

`bench/night --scale 1 --workers 16 --runs 2 --seed 83117` ran on 16 cores of an idle machine (EPYC, family 25), alternately at f8e8bc51 and ba3f0490, with a new cluster each time.
Every first night was verified, and all 12 nights had equal digests.

| Commit | First night, s | Second night, s | Nodes' CPU-s: first; second | Highest `VmHWM`, MiB |
|---|---|---|---|---|
| f8e8bc51 | 10.5, 9.9, 10.7 | 9.5, 8.7, 9.6 | 153, 146, 159; 138, 129, 142 | 222 |
| ba3f0490 | 10.5, 9.5, 10.8 | 8.7, 8.6, 8.6 | 157, 140, 162; 129, 127, 126 | 223 |

No cost is measurable. The second nights differ by less than the range of the older commit, so they show no gain either. The changes were not timed separately.

Not measured: large clusters, S3 exports, which now write extra tables twice, and a worker's restart, which now verifies its blocks on the disk instead of in the page cache.
