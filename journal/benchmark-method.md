# Measuring against Spark and the baseline

## Two benchmarks on one machine

To save time, two Spark runs at once used disjoint halves of a 32-core virtual machine. One run of each workload was
alone, as a control. Seeds differ between the runs.

| Spark, seconds | Other half busy | Alone |
|---|---|---|
| 1 GB night | 242, 230 | 187 |
| 8M x 2, k = 5,000 | 218, 178, 189 | 143 |
| 2M x 32, k = 500 | 62.9, 64.3, 60.2 | 63.3 |

The guess that pinning isolates them was wrong: the busy runs would have overstated two speed-ups by a quarter to a third. The
published ratios use Spark's fastest run. All graph rows and 10 GB nights ran alone.

The machine has an EPYC of family 25, which parses and encodes at about half the rate of the family 26 in the other entries.

## Versions

The first run of a workload on a cluster, in seconds. Seeds, machine instances and the cluster's earlier jobs differ
between the columns, so these are not alternated comparisons.

| Workload | acb6b7e | 5749056 | e134e1c |
|---|---|---|---|
| 100M-edge forest | 3.39 | 3.13 | 2.67 |
| 100M-edge matching | 1.76 | 1.71 | 2.06 |
| The night's graph jobs | 6.79 | | 5.20 |
| 8M x 2, k = 5,000 | 1.77-1.93 | 1.65 | 1.28 |
| 1 GB night | 4.73-5.96 | | 4.39 |

Alternating on the 10 GB night, `baseline-v1` took 17.63, 14.15 and 13.25 s, and e134e1c 15.76, 10.99 and 10.18 s.

## The reference for faults

The first script compared the night with faults to the cluster's first night. In a small trial without warm-up that gave a
ratio of 0.6. It now runs one night beforehand. The reference nights after a restart still have one restarted worker and
coordinator; they took 10.1 and 10.7 s, against 10.8 s before any fault.

## Every run at b3730a7

`bench/compare WORKLOAD --seed 8841`, in seconds and in run order. Each workload had a new cluster, which served all its variants.
The graph workloads ran on one instance of the machine type and the others on a second. `night-1gb` (cores 0-15) and `kmeans-2d`
(cores 16-31) started together; everything else ran alone. All result checks passed.

| Workload | Winnow | Of which loading | Spark | Cluster's peak VmHWM, MiB |
|---|---|---|---|---|
| `msf`, dense, one file | 2.090, 1.848, 1.641 | 0.826, 0.716, 0.660 | 7.95, 6.63, 6.72 | 222.8 |
| `msf`, dense, 200 parts | 1.560, 1.601, 1.585 | 0.660, 0.696, 0.720 | 7.61, 7.16, 8.46 | |
| `msf`, sparse, one file | 2.773, 2.698, 2.887 | 1.375, 1.319, 1.412 | 7.65, 9.86, 7.67 | |
| `msf`, sparse, 200 parts | 2.904, 2.842, 2.814 | 1.373, 1.377, 1.449 | 8.81, 9.02, 8.59 | |
| `matching`, dense, one file | 1.552, 1.396, 1.361 | 0.593, 0.521, 0.519 | 2.78, 2.99, 3.13 | 221.3 |
| `matching`, dense, 200 parts | 1.547, 1.382, 1.384 | 0.559, 0.599, 0.503 | 4.39, 4.25, 4.80 | |
| `matching`, sparse, one file | 3.263, 2.934, 2.844 | 1.488, 1.234, 1.213 | 6.86, 6.88, 7.53 | |
| `matching`, sparse, 200 parts | 2.880, 2.883, 2.922 | 1.208, 1.267, 1.442 | 7.52, 7.88, 7.10 | |
| `night-graphs` | 6.018, 4.649, 4.485 | | 14.15, 12.44, 12.02 | 226.5 |
| `night-1gb` | 4.051, 3.070, 2.963 | | 267.5, 250.3, 180.7 | 232.9 |
| `kmeans-2d` | 1.528, 1.547, 1.448 | 0.270, 0.174, 0.182 | 190.8, 177.4, 175.3 | 223.2 |
| `kmeans-32d` | 1.667, 1.532, 1.419 | 0.363, 0.382, 0.329 | 66.36, 68.49, 73.57 | 222.9 |

Winnow's costs were 2.254e9 (`kmeans-2d`) and 1.560e14 (`kmeans-32d`), which is 0.8803 and 0.9481 of Spark's in every run. The published
costs of Spark derive from these ratios. In `night-1gb` the ratios were 0.8130, 0.9033, 0.8813, 0.9255, 0.8911, 0.9074, 0.9274, 0.9171 and 0.9623.

A comparison of `kmeans-32d` with scikit-learn failed because Numba was not installed. Its Winnow run, the first job of another
cluster, took 1.814 s.

## The 10 GB night at 8e7b64e, seed 7351

Spark took 2,594 s and Winnow 10.56, 8.82 and 8.27 s, with the other 16 cores busy. On an idle machine Winnow took 9.19, 7.57 and 7.20 s, with equal digests.
The comparison with `baseline-v1` ran twice: with the other cores busy, and with them idle after the first minute.

| Series | Plain | With faults | `baseline-v1` |
|---|---|---|---|
| 1 | 10.13, 10.08, 10.29 | 10.21, 10.34, 10.03 | 20.68, 20.20, 18.41 |
| 2 | 10.05, 9.60, 9.66 | 9.81, 9.92, 10.06 | 21.47, 18.56, 17.02 |

TLS costs 1.42x, against 1.16x at e134e1c: 2.7 s of each night instead of 1.7 s. The new record layer is the likely cause; it was not profiled.

## Slower Spark runs at 04f194e

Seed 5527, alternating, with nothing else running in the virtual machine:

| Workload | Winnow | Spark |
|---|---|---|
| `night-graphs` | 5.03, 4.22, 4.01 | 22.3, 24.0, 27.4 |
| `msf`, dense, one file | 1.76, 1.34, 1.44 | 13.3, 8.88, 13.0 |
| `msf`, dense, 200 parts | 1.36, 1.36, 1.39 | 12.4, 12.3, 14.4 |
| `msf`, sparse, one file | 2.85, 2.45, 2.49 | 14.0, 13.1, 12.3 |
| `msf`, sparse, 200 parts | 2.41, 2.41, 2.49 | 15.2, 14.7, 13.6 |
| `matching`, dense, one file | 1.12, 1.14, 0.94 | 8.17, 7.02, 6.55 |
| `matching`, dense, 200 parts | 1.14, 0.96, 1.31 | 9.32, 6.76, 9.14 |
| `matching`, sparse, one file | 2.50, 2.57, 2.37 | 13.0, 10.4, 11.1 |
| `matching`, sparse, 200 parts | 2.35, 2.46, 2.43 | 11.6, 12.3, 12.1 |

That would be 4.5x to 9.1x. But on another instance of the machine type, Spark took 6.9 to 8.5 s on the same sparse forest while Winnow took the same
2.5 s. So this instance slowed Spark, perhaps because the host had reclaimed the free memory that a new 32 GB heap touches. I did not confirm that,
and kept the lower ratios in the docs.

## a8ef8e0 against eed4a5f

Three alternating series of three runs on an idle machine. The first series of a8ef8e0 waited 24 s for the host's CPUs, and has its slowest runs.

| Median and range, s | a8ef8e0 | eed4a5f |
|---|---|---|
| 10 GB night | 8.39 (7.01-12.6); 7.72 without that series | 7.12 (6.48-8.96) |
| With TLS | 11.8 (8.96-15.0) | 8.71 (8.12-11.5) |
| Sparse forest | 2.93 (2.78-3.53) | 2.53 (2.48-2.83) |

The plain night's new median is inside the old range, so that gain is not established.

## Every run of release 4.0.0

Seed 60413, in run order, on an idle machine. The four clusters of a series followed each other. The third series was about a fifth faster for the two older versions and a tenth for the new one, for an unknown reason.

| Version | First nights | Second nights | Workers' CPU-s of the second nights |
|---|---|---|---|
| f8e8bc51 | 12.61, 12.84, 10.27 | 11.84, 11.44, 9.03 | 169, 162, 126 |
| cbd57ea | 19.76, 19.94, 14.63 | 16.50, 17.57, 13.52 | 246, 263, 200 |
| f4267e1f | 11.32, 11.61, 10.56 | 10.54, 10.57, 9.02 | 146, 145, 123 |
| f4267e1f, 200 workers | 88.8, 81.8, 70.2 | 42.9, 38.0, 33.5 | 664, 588, 519 |

At 33f7eb73, on another instance, the night took 10.90, 8.68 and 8.22 s from CSV, 11.79, 9.05 and 9.43 from Snappy, and 11.62, 10.79 and 9.93 from zstd.
From MinIO it took 11.37, 9.82 and 9.39; 10.37, 9.60 and 10.09; and 10.79, 9.74 and 10.33. The count of messages in 10 JVMs ran while the other 16 cores generated inputs.
The first forest of a new cluster of two large workers took 4.46 s, and the later ones 1.64 and 1.49. The cause was not examined.
