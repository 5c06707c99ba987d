# Forests: extending the prefix

## Problem

After its prefix, the production forest scanned all 30B edges and merged up to 160 x 1M of them in two levels. That took 2.4 to 4 s on the median machine, 9 s or more on the slowest,
and 2.3 s for the merges. msf-billions.md had estimated that a second prefix costs as much as it saves. That estimate predates the sorted input, with which a pass over the light edges reads only those.

## What a longer prefix leaves

A separate program solved the `cities` model with 12.5M vertices and 3B edges.

| Prefix, edges per vertex | 2 | 3 | 4 | 6 | 8 | 12 | 16 | 24 | 32 |
|---|---|---|---|---|---|---|---|---|---|
| Components | 465,084 | 98,631 | 27,785 | 3,469 | 682 | 50 | 7 | 2 | 1 |
| Share of the largest | 87% | 97% | 98.9% | 99.7% | 99.9% | | | | |

The heaviest forest edge is at the 11th percentile. With 1M vertices of 100 edges each it is at the 61st, which is why skipping heavy pages had been rejected.
So a large, dense graph needs only a part of its input, and the driver can tell when: the forest then has one edge fewer than the id range has ids.

The logarithm of the count is linear in the square root of the prefix, which `ExtensionPlanner` extrapolates. A power law fitted badly, and chose a quarter of the input where an eighth sufficed.
The last few components are remote cities, which disappear far more slowly. Without a term for those, a graph of 6M vertices spent 0.7 s on an extension that could not span it.

## Options

| Option | Decision |
|---|---|
| Select the lightest k edges between components | No. Parallel edges between two large components would use up k, and `Select` would need the labels |
| **A `filter` up to a weight limit** | **Chosen.** Its tasks and worst-case bounds are those of the last pass. Only the limit and the composition of labels are new |
| Broadcast the old labels and a map to the new ones | No. Every worker would compose them, and the broadcast would not shrink |
| Sparse ids | No. Only a whole scan finds all vertices |
| Each vertex's lightest edge in a round of its own, then a prefix on the 0.27n components | Not built. The hooks are 420 MB into one machine, and the estimated total was 6.9 s against 7.0 s |
| A first prefix of 1.5n | Not built. It saves about 3.8 CPU-s in the highest range, and costs about 3.3 in the next merge |

An extension may contract nothing, so `PassSelector` reserves a last pass for the present labels first. No admission bound but the rounds' record counts changed, and a plan lists further rounds only within `--max-rounds`.

## On 160 machines

Two nights with equal digests, in which the model chose a prefix of 2n and two extensions. The second one spanned the graph.

| Stage | Seconds | Median task |
|---|---|---|
| `select prefix`, map | 1.6, 3.5 | 0.4 |
| Its 8 ranges | 11.8, 14.0 | 10 |
| Extension to 2.2% of the rows: 4.5M components become 71,000 | 3.2 + 2.4, 3.3 + 1.8 | 1.2 and 1.4 |
| The second extension, and its two merges | 1.8 + 0.3, 2.5 + 0.3 | 0.3 and 0.1 |

Wrong guess: that a short scan is a cheap round. Its median task took 0.3 s and its stage 2 s, because some of 160 machines are always slow. The model now charges 2.5 s for each further scan of a large cluster,
and chooses 3n and one extension. A second level of merges, on few machines, cost only 0.2 s.

With that plan, three nights on 160 other machines took these seconds. The first night's forest had the separate solver's SHA-256. The stages sum to 14.8 to 16.4 s, against 21.2 and 25.5 s above; the target was 10 s.

| Stage | Nights 1, 2, 3 |
|---|---|
| `select prefix`, map; its mean task took 0.7 to 0.8 | 3.6, 3.4, 2.2 |
| Its 8 ranges; the mean one took 8.4 to 9.0 | 9.9, 10.1, 10.4 |
| The extension's scan, in 480 tasks | 1.6, 1.9, 1.4 |
| Its two merges | 1.2, 1.1, 0.9 |

The same machines differ by up to 4x, so a whole scan on workers of several cores gets 3 or 6 tasks per worker, if the labels are few enough for that many forests.
