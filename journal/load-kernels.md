# From text to pages, and the JVM of small workers

## Problem

A prototype with the Vector API went from a file of production edges to pages in 9.9 ns per row, against 17.9. Small workers had also become 12% more expensive with the fix for their resident memory.

## Why the Vector API is not used

The prototype takes 93 ns under the workers' compiler options, needs `MaxRecursiveInlineLevel` and a small worker's compilation limit lifted, and is 30 times slower until C2 has compiled it.
A worker that restarts with blocks skips the warm-up. It also omits the vertex sketch, which takes 2 ns, and has no fast path for negative numbers. The remaining 6 ns are under 3% of an edge's cost on the fleet.
I did not port it, so this is a judgement and not a measurement.

Carrying significands in the batch would save the division, the rounding and the check of each decimal. A profile gave those about 1.2 ns per value, of which the changes below take a part without a second representation in every batch.
The digest cannot come from the page, because page boundaries differ between attempts, and a reload must reproduce the digests of earlier releases.

## Changes

Thread CPU ns per row from a cached file to pages, with statistics and digest, and a small worker's JVM options. Old and new code ran at the same time, three times, and each figure is the best of 7 passes.
Digests and statistics were equal. The machine's load average was 30 to 200, so only differences above 10% count.

| Input | AVX-512, before | After | AVX2, before | After |
|---|---|---|---|---|
| Edges with 6-digit ids | 15.5, 15.7, 17.6 | 15.5, 17.0, 17.3 | 26.1, 31.7, 25.8 | 25.4, 25.7, 23.7 |
| Production edges | 20.7, 21.2, 24.7 | 19.9, 21.4, 23.3 | 35.5, 38.8, 32.2 | 30.4, 30.4, 32.9 |
| Signed latitudes and longitudes | 17.1, 20.4, 19.6 | 15.7, 18.3, 20.7 | 28.1, 28.5, 27.1 | 22.7, 22.7, 25.0 |

That is 10% to 16% with AVX2, and nothing measurable with AVX-512. It covers these changes together:

- A ninth digit is added by three short loops, instead of the conversion of a second word.
- Decimals of up to 9 digits are converted as ints.
- The statistics check with a union of sign bits whether a batch has a new extreme, and search only then.
- The digest reads integer columns in place.

Windows are also parsed in multiples of 32 rows, so that the ends of the short loops are predictable. By itself that took 32-D points from 265, 275 and 287 ns to 265, 244 and 259, and edges gained about 4%.

In the profile of a filter scan, the conversion of weights to keys, the check for excluded edges and the search for a missing label took about 2 ns per edge. They are vectorized now, and were not timed alone.

## Without a gain

| Attempt | Result |
|---|---|
| A 32-bit multiplication in the last step of the digit conversion, for AVX2 | Parsing took 2 to 3 ns more with AVX-512, presumably because C2 no longer vectorized the longer loop |
| `BinnedSums` with one pass for counts and bins, and the digits from a vectorized loop | 6.8% of a k-means profile, against 6.5%. The updates of the cells are the cost |
| `Tier3InvocationThreshold=1000` on small workers, and rarer notifications of loops | The interpreter's time did not fall |

I suspected that speculative store bypass was disabled, which would explain the slow histogram loops. It was not: a plain one takes 0.4 ns per element.

## Small workers

In a first night at scale 0.25, the interpreter and the JVM's own code had a fifth of the CPU time. No interpreted method stood out. About 3% went to matching methods against the `CompileThresholdScaling` patterns, which the JVM does
at every notification from the interpreter. Eleven of those patterns only repeated the default, and are gone; small workers notify a quarter as often.

Huge pages were tried again, and then switched off, as the end of this file explains. `smaps` shows that the JVM requests them only for the heap, which is resident anyway, and for the code cache, whose 11 MiB become 12 under the same limit of 16.
Three clusters of two 256 MiB workers ran the same nights at the same time. CPU seconds of all nodes:

| Variant | Warm-up | Night 1 | Night 2 | Night 3 | Highest `VmHWM`, MiB |
|---|---|---|---|---|---|
| Frequent notifications, fewer patterns | 79.6 | 31.5 | 23.7 | 22.2 | 228 |
| Rarer notifications | 75.8 | 32.1 | 24.0 | 22.2 | 229 |
| Also huge pages (withdrawn) | 76.2 | 31.2 | 22.9 | 20.2 | 234 |

In three more nights the last two took 25.4, 27.6 and 26.1 s against 25.8, 26.5 and 25.5, and peaked at 233 and 234 MiB. So about 3 to 5 of the 12 points are back, and equal clusters differ by as much.
With TLS and 2 cores, two such workers peaked at 244 of 256 MiB in 14 nights at scale 0.2.
The hour-long load of bugs/memory/bug-46-resident-memory.md was not repeated.

## Against release 3.0.0

CPU time of all nodes, as the median ratio of jobs that ran at the same time on both versions. The new version is commit 54a67628, so it includes the engine's changes, sorted-input.md and input-read-path.md.
The single jobs ran on two warm workers of 3 GiB with TLS, and their results were equal. In the night, only three weighted matchings differed, as matching by exact weight intends.

| Workload | Jobs | Ratio | Target |
|---|---|---|---|
| Forest of 48M edges, CSV | 7 | 0.99 | 0.60 |
| The same from Snappy Parquet | 5 | 0.85 | 0.50 |
| Forest of 12M edges with 63-bit ids | 5 | 0.89 | 0.70 |
| Matching of 40M edges | 5 | 0.93 | 0.70 |
| k-means, 24M points in 2 dimensions | 4 | 1.06 | 0.75 |
| k-means, 1.2M points in 32 dimensions | 4 | 0.97 | 0.75 |
| The night at scale 0.25, on two workers of 256 MiB | 4 | 1.02 | 0.70 |

**Every target is missed.** The profiles are flat. Of a forest's 100 ns, the kernel takes 21, the sort 16, the filter scan 11 and parsing 9. In the night no Java method exceeds 3%.
The 32-D distance kernel was left as it is, because its prototype needs the Vector API too.

## Huge pages withdrawn

Nights do not show the peak. Ten minutes of bug 46's mixed jobs and slow downloads, with TLS and four cores per worker, took the two workers to 259,532 and 259,860 of 262,144 KiB at 643ecbea.
That is 0.9% to spare, and the peak grows with the duration. The new stream and read-ahead buffers have used the former slack, so workers under 512 MiB run without huge pages again.

## After the packed sort and direct I/O

This is commit 79eb8608 against release 3.0.0, so it includes the other changes of 4.0.0. Each version had two workers of 6 GiB with TLS on 3 shared cores, and the jobs alternated at load averages near 90.
The inputs were new, the results were equal, and each was verified once. The figures are the workers' CPU ns per record in five jobs after a first one; sources were cached unless stated.

| Workload | Release 3.0.0 | Now | Ratio of the medians | Target |
|---|---|---|---|---|
| Forest of 96M edges, CSV | 91, 92, 94, 80, 78 | 86, 80, 82, 76, 69 | 0.88 | 0.60 |
| The same, not cached | 92, 84, 84 | 73, 74, 70 | 0.88 | |
| The same from Snappy Parquet | 130, 129, 134, 138, 142 | 90, 85, 89, 87, 90 | 0.66 | 0.50 |
| Forest of 16M edges with 63-bit ids | 180, 187, 181, 153, 178 | 188, 186, 194, 188, 195 | **1.04** | 0.70 |
| Matching of 48M edges | 54, 46, 50, 48, 54 | 44, 44, 49, 49, 46 | 0.92 | 0.70 |
| k-means, 32M points in 2 dimensions | 193, 173, 181, 178, 181 | 172, 205, 161, 162, 177 | 0.95 | 0.75 |

The night at scale 0.25 on three workers of 256 MiB, without TLS, took 42.7, 31.0, 34.1, 32.3 and 27.7 worker CPU-s against 36.9, 28.9, 33.3, 29.8 and 25.2. That is **1.08**, against a target of 0.70.
Both versions were verified. Its weighted matchings now run in exact weight order; I did not profile the difference.

**Every target is still missed.** These are the CSV forest's 74 ns in a profile. Workers of 256 MiB had the same costs per record.

| Step | ns per edge | The roofline's limit |
|---|---|---|
| Input threads | 2.1 | 2 |
| Parse | 7.1 | 6.5 |
| Sort | 7.4 | Not included |
| Statistics, digest, and page encoding and decoding | 6.5 | 3.4 |
| Array copies and CRCs of tasks | 5.3 | Not included |
| Tasks in the kernel: writes, reads and thread switches | 5.8 | 8, with the fsync |
| Replication with TLS, fsync and deletion | 13.4 | 6 |
| The forest's scans and kernels | about 15 | 1.8 |
| Compilers, messages and the rest | about 11 | Not included |

The limit of about 30 omits the sort and the algorithm's kernels. On loopback the sort only costs; it pays on a network, and 63-bit ids still take the general sorter.
The parser is near the prototype's figure without the Vector API, so I did not port that. Carrying significands from the sorter to the encoder would save about 0.9 ns (from the profile).

| Attempt | Result |
|---|---|
| The sketch's indexes and ranks from vectorized loops | Statistics took 3.7 and 4.1 ns per edge, against 3.1 and 3.6 |
| Skipping hashes whose rank is below every register | 3.0 and 3.3, which is within the noise. Dropped |
| Taking the range of a page's significands from its header, instead of checking them | Kept. It removes a loop that took 1.3 of a k-means job's 175 ns per point; not timed alone |
