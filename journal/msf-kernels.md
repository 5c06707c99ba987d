# Forest kernels: cache misses, not sorting

## Problem

The first version reduced a share of 6.25M edges on 1M dense vertices in 1.1 to 1.2 s of CPU, and a share
with sparse ids in 2.1 to 2.3 s. The estimate from instruction counts had been 0.25 to 0.4 s. In a profile
of the dense job, union-find lookups took 64% of the samples, the radix partition 14%, and the final sort
about 2%.

All figures are from a shared 32-core AMD EPYC virtual machine (1 MiB of L2 per core) that other work kept
at a load average of 9 to over 70. Repeats differ by up to 1.6x, so differences under about 20% are not established.

## Roofline

A C program measured random 4-byte reads, in nanoseconds each, with 16 copies running:

| Table | Dependent reads | `out[i] = table[index[i]]` | The same with a branch-free compaction |
|---|---|---|---|
| 256 KiB | 7.5 | 0.6 | 1.0 |
| 4 MiB | 230 | 6.7 | 18.6 |
| 16 MiB | 253 | 13.7 | 24.1 |

`memcpy` ran at 2.7 GB/s per core. The rate of lookups is the number of misses in flight, and a few more
instructions per iteration halve it. Floors computed from these rates, for 100M edges, 1M vertices and 16
workers, counting memory traffic only:

| Task | Traffic | Floor | Measured mean, page codec included |
|---|---|---|---|
| Map, dense | 12.5M lookups; 100 MB copied twice | 160 ms | 280-400 ms |
| Map, sparse | 12.5M lookups; 150 MB copied twice | 280 ms | 970-1,170 ms |
| Last task, dense | 8M lookups | 54 ms | 150-280 ms |
| Last task, sparse | 8M lookups | 110 ms | 360-560 ms |

## Changes

The tasks ran in one process on in-memory pages: a generated `cities` graph of 12.5M edges and 1M vertices,
2 map tasks, 10 merges and a last task. All versions ran at the same time, each on its own core. Cells are
CPU milliseconds of both map tasks, then of the last task: the median (range) of 5 warm runs, or 4 for sparse ids.
Each row includes those above it, and all gave the same total weight.

| Version | Dense maps | Dense last | Sparse maps | Sparse last |
|---|---|---|---|---|
| First version | 1,881 (1,396-2,286) | 393 | 3,935 (3,511-4,090) | 550 |
| Bare load loops; finds and hash probes advance one level per batch | 1,425 (1,006-1,451) | 250 | 2,332 (2,038-3,020) | 281 |
| Prefetch the swap targets of the radix partition | 1,091 (936-1,164) | 187 | 2,021 (1,980-2,214) | 334 |
| Group output by partition in 4,096-edge slices, not through an index | 1,059 (817-1,236) | 202 | 1,786 (1,567-1,898) | 302 |
| Skip pruning while most edges survive it | 1,502 (1,222-1,556) | 242 | 1,679 (1,517-1,746) | 235 |
| Bitmap of the giant component (dense ids) | 919 (876-970) | 202 | | |
| A separate load loop for dense ids | 976 (881-1,018) | 161 | 1,630 (1,499-1,745) | 247 |
| Hash tags replace four of a bucket's five loads (sparse ids) | | | 1,582 (1,435-1,768) | 240 |

In total, map tasks became 1.9x (dense) and 2.5x (sparse) faster, and the last task 2.3x to 2.4x.

The gains of the last four rows are uncertain. Skipping looks like a loss for dense ids here, but a second
comparison (4 map tasks, versions run in sequence on one core, median of 3) gave 1,767 ms before it, 1,297
with it, 1,315 with the bitmap and 1,047 with the dense loop. The tags' 3% is within the noise. Repeat these on a quiet machine.

## Wrong guesses and failures

- "A loop without branches overlaps its misses." The first filter loop had none, and still took about 45 ns
  per lookup: it was too long for the reorder window to hold many iterations.
- The last task dropped the rows that only witness a vertex (self-loops) inside the forest filter. When that
  task carried its forest from chunk to chunk, `vertex_count` was 1,881 instead of 2,000. A shape test found
  it, and they are now dropped on output.

## Chosen by reasoning, not measured

- An in-place radix sort: a second buffer would not leave room for a 6.25M-edge share in 112 MiB.
- Merging by radix-sorting a window, not with a tournament tree: edges are pruned before any ordering work,
  ties need no special case, and the sorter is reused.

## With 90 MiB and the worker's JVM options

The same job, with the worker's compiler options and huge pages. The versions of one comparison ran at the same
time on one shared core, so that they met the same interference; the load average was about 100. Four copies of one
version then agreed within 2% on the maps, whereas separate comparisons differ by up to 1.6x. Cells are thread CPU
milliseconds of both map tasks, before and after: the median of 4 or 5 warm runs. Result pages had equal checksums.
Input pages were in memory, so a second pass paid for decoding, but not for file reads or checksums.

| Change | Dense maps | Sparse maps | Kept |
|---|---|---|---|
| Copy edges through a heap array; swap one word at a time, with the fields in arguments | 1,258 to 1,040 | 3,357 to 2,729 | Yes |
| Read the share twice instead of building its forest per chunk | 919 to 842; 1,215 to 1,050 | 2,348 to 1,632; with 78 MiB 2,442 to 1,922 | Yes |
| Both | 1,002 to 772 | 2,732 to 1,631 | |
| Byte flags and a bit mask instead of branch-free compaction | 800 to 756 | 1,606 to 1,577 | No: the first run was 5% to 9% slower |
| On top of that, radix digits in a loop of their own | 756 to 768 | 1,577 to 1,581 | No |
| Hash probes in groups of 256, to stay in the L1 cache | | 1,628 to 1,755; 1,750 to 1,840; 1,706 to 1,685 | No |

No change moved the last task beyond its noise (140-300 ms dense, 250-500 ms sparse). The largest C2 compilation,
`EdgeSorter.splitRange`, fell from 18 MB to 6 MB, which is within the worker's limit.

Wrong guess: that two passes would also win when the share fits one chunk, because most edges are then never
buffered. At 30 edges per vertex they took 310-390 ms against 211, for first passes of 4n to 14n edges, and 194 against
179 with uniform weights. A small first pass also loses: on the dense job 1.3n, 2n and 3n edges gave 995, 905 and 743 ms,
against 834 for chunks. So a task reads twice only if its share exceeds the chunk, has at most 8 edges per vertex, and
is at most 3 times the first pass.

## Remaining gaps

- With 90 MiB a 6.25M-edge share is read twice. With 112 MiB a dense share fits one chunk, and its maps took 865 ms
  against 1,050. Edges of 13 bytes would fit; they were not built.
- Hash lookups are about half of a sparse job's samples.
- The last task uses one core, also on workers that have many.
- The first job in a new JVM took 1.4x to 2.4x the map CPU time of later ones.
