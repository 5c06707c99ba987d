# Input formats, uploads and clients

The problem: only plain CSV on shared storage, through the Java client, had been timed from submission to result.

## Measurements

`bench/inputs --seed 9411` solves one forest on 16 workers of 256 MiB and 16 cores of an idle machine. Seconds run from the client's start to its
exit, and are the median of three runs. Each commit had one cluster, so the commits did not alternate; the CSV rows show the drift. The CSV
result was verified, and all others equal it.

| 52a03bd5 → e7a41a7d | 10,000 edges | 25M edges, 509 MB |
|---|---|---|
| Java, CSV | 0.48 → 0.40 | 1.02 → 0.98 |
| Java, one gzip file | 0.53 → 0.43 | 4.51 → 4.45 |
| Java, 16 gzip parts | 0.47 → 0.44 | 1.37 → 1.19 |
| Java, one zstd file | 0.51 → 0.43 | 2.49 → 2.55 |
| Java, Parquet | 0.72 → 0.57 | 1.22 → 1.18 |
| Java, upload | 1.05 → 0.65 | 2.00 → 1.52 |
| Python, CSV | 0.26 → 0.24 | 0.84 → 0.80 |
| Python, upload | 0.59 → 0.48 | 2.64 → 1.58 |

## Compressed files

One gzip file is the largest gap, 4.5x, and it remains. A stream has one reader, and zlib's `inflate` takes 86% of that reader's time: 0.70 s per
127 MB of text, against 0.94 s for `gzip -t`. A second thread could save at most the other 14%, and a worker of 256 MiB has one core. Decoding from
guessed block boundaries would need an inflater of our own, and was not built. With parts, gzip costs 1.2x. For zstd, the library takes about 60% of the reader's time.

## Uploads

They were the largest gap that is not a library's own time.

| Cause | Change | Its own gain |
|---|---|---|
| The JVM waits 0.3 s at exit for threads in native code, and the socket pollers of virtual threads are such threads | Platform threads; a stalled request is closed with `disconnect` | With the next row, 1.05 → 0.75 s on a busy machine |
| The class archive lacked the upload's classes | The training run uploads | 220 → 125 classes loaded from jars, and 0.03 s of CPU. I had expected this to be the cause |
| Python sent one chunk at a time, at 400 MB/s, and slept 0.1 s afterwards | Four at once, and 0.02 s | Most of 2.64 → 1.58 s |
| The driver reported the start of an upload at its next tick, and the end with the next heartbeat | Both at once | Up to 50 ms each; not timed alone |

## Slow inputs

Three pairs of jobs of equal size, on 4 workers of an idle machine at e7a41a7d, on three clusters. The ratio divides the second job's compute
time by the faster of two runs of the plain one. These runs' results were not verified.

| Job | Plain, s | Second, s | Ratios |
|---|---|---|---|
| k-means with two groups 1e6 apart | 1.21-1.32 | 1.97-2.14 | 1.63, 1.77, 1.61 |
| k-means with 0/1 coordinates | 1.19-1.34 | 1.45-1.56 | 1.11, 1.24, 1.22 |
| A matching of 4M edges with `--task-memory 1m` | 0.27-0.30 | 0.57-0.75 | 2.54, 2.31, 2.10 |

The matching misses the target of 2x. It merges about 200 runs in two rounds, each of which takes as long as the plain job's one, so about 2x is this
plan's floor. The second round is one task that reads 24 MB through less than 1 MB of buffers. Groups of 2 and 3.5 times the square root of the
run count shortened that round from 0.32 s to about 0.23 and 0.28 s, and lengthened the first from 0.31 s to 0.40 and 0.58 s, on a busy machine. A plan
that matches the lightest edges first and filters the others would merge fewer edges; it was not built.

## The night of probe logs

`bench/night --preset probes --seed 9413` took 11.2, 10.3 and 9.9 s on one new cluster of 16 workers, with a peak of 238 MiB per node. The first
night's 40 results were verified, and the others had the same digests. Samples of the standard and fleet presets have the same bytes as in release 1.0.0.
