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
