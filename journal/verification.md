# Verifying results of any size

`verify` must handle a billion edges on one machine, and share no logic with the algorithms.

| Option | Cost | Decision |
|---|---|---|
| Solve with Kruskal and compare | 24 GB and a sort for 1B edges | Not built |
| Kruskal on chunks | Bounded memory, but it is the filtering argument that the cluster uses | Not built |
| Check the result as a certificate | One parallel pass; memory proportional to the result | Chosen |

The forest check applies the cycle property to each input edge. The tests take JGraphT's forest and matching as the
expected results, and require rejection when an edge is substituted or removed.

Exact k-means counts would need the cluster's own floating-point expressions. The checker instead bounds each
center's count by the points that are clearly nearest to it and those tied within 1e-9.

Checking 39 results of a 1 GB night took 7.3 s and 32 CPU-seconds on 16 shared cores (one run).

## Stricter checks

The checkers accepted unsorted forests, impossible distances and matchings that skip the lightest edges. Weight order is promised only for a
prefix of about K/2 edges, whose end depends on a sample. The checker therefore finds the least edge that the matching skipped, and counts the
lighter edges in a histogram during the same pass. An exact count needs a second pass, which would not combine across machines. 150 random jobs
with ties, extreme scales, weights and string ids gave no false rejection.

## Speed

The target was 5 times the speed of the release. At first only dense forests reached it.

| Input | Release | New | Ratio | Method |
|---|---|---|---|---|
| Forest, 100M edges on 16M vertices | 19.3 s (17.7-24.3) | 5.2 s (4.6-7.6) | 3.7 | 8 cores of an idle machine, three alternating runs, before the last two forest changes below |
| Forest, 150M edges on 2.5M vertices | 34.6 s (29.3-40.5) | 4.6 s (4.3-4.9) | 7.5 | 4 threads on a busy machine, three alternating runs |
| The standard night at scale 0.4 | 34.9 s | 9.2 s | 3.8 | 2 threads on a busy machine, one run |

Inputs of about a million records take 0.7-1.0 s with either version, which is the start of the JVM.

- **Forests.** Walking a union-find took several dependent cache misses per edge. The vertices are now laid out in a line, where a path maximum is
  a range maximum, and each step is a loop over a batch. Two later changes were not measured by themselves: all cores find roots ahead of the
  serial unions, and a coarse table of upper bounds stays in the cache. A synthetic forest of 125M vertices was checked in a heap of 7 GB, in
  40 s on 3 threads, of which 31 s precede the scan.
- **Centers, first try.** One tree of cell objects that all threads shared was three times slower than the k-d tree that it replaced. 62% of
  the time went to its descent.
- **Centers, second try.** A flat table per thread, with an exact dominance test in place of a ball around the cell, still spent 38% there.
  Moving a whole batch down one level at a time gave 20%.
- **Many dimensions.** A loop over the centers with four axes per pass was slow, probably because C2 did not vectorize it. Two axes per pass
  over the points took 162 profile samples in place of 401.

The night's profile is now flat: about 27% for the grid, 15% for distances in many dimensions, and much of the rest for parsing. In a generated
night, regenerating the rows takes more than half of the time.

## Serial phases

A timeline of the 16M-vertex forest showed that the scan was only a fifth of the time. The figures are from 8 cores of an idle machine, with three
alternating runs on new seeds.

| 8a89c63 → a666093e | Release | New | Ratio of the medians, and of each pair |
|---|---|---|---|
| Forest, 100M edges on 16M vertices | 24.3 s (21.5-28.6) | 4.5 s (4.5-4.8) | 5.4; 4.8, 5.0, 6.4 |
| The standard night at scale 0.4 | 14.8 s (14.3-15.5) | 4.7 s (4.4-4.9) | 3.2; 3.2, 3.2, 3.2 |

The release was slower here than the 19.3 s above; against that figure the forest's ratio would be 4.3. Single changes were seen only in profiles on a busy machine.

| Change | Its own gain |
|---|---|
| Loops over ranges instead of parallel streams of single elements, which ran in profiled code whose counters all cores share | About 10 → 2 CPU-seconds, in a profile whose compiler thresholds exaggerated it |
| An initial heap of a quarter of the memory | About 0.7 s of full collections less |
| A first pass counts the result's rows, so the second fills the final arrays | 1.42 → 1.05 GB resident; fresh pages were a serial cost |
| Other cores move the next window toward its roots during the unions; comparisons without branches | None that this machine could show |
| `verify-batch` checks two results at a time | 7.0 → 3.9-4.5 s for the night at scale 0.3 |
| Names are looked up in groups, in one flat array | Not timed alone |

The night misses the target. It takes 29 CPU-seconds, so 8 cores cannot finish in under 3.6 s, and the target is 3.0 s. Compilation and the interpreter take a
quarter of that, the nearest centers about 30%, and no other method more than 4%. A smaller young generation changed nothing.
