# The CSV scanner

## Problem

A night reads about 10 GB of CSV. Earlier prototypes measured 125-175 MB/s per core for CSV libraries and
about 400 MB/s for a byte loop. The aim was above 1 GB/s, with exact rounding and with every dialect accepted.

All rates here are from one core of a shared 32-core EPYC with AVX-512, at load averages of 16 to 50. Runs
differ by 20% or more, so only alternated runs are compared. `dd` read the same cached file at 8.9 GB/s,
which is the roofline of anything that calls `read`.

## Structure

A row parser defines the language and all errors. A window parser handles runs of rows with the same
separators: it indexes the separators of 16-60 KiB, then decodes one column at a time, and gives the first
irregular row back. Columns were chosen over rows because the fields then have no serial dependency, and
the loops do not depend on the schema, so a mixed night compiles them once. A row-wise SWAR parser was not built.

## What was tried

1. **Scalar SWAR kernels** (commit b4043e9). Expected about 115 instructions per row and 3 GB/s. Measured
   450-580 MB/s. The disassembly had 58 instructions per integer field: range checks, 64-bit constants
   reloaded in each iteration, and spills. The loop was bound by instruction count, not by latency.
2. **Gather, then element-wise loops** that C2 vectorizes. A probe showed that multiplication, byte
   reversal, trailing-zero counts, and conversion with division take 0.1-0.25 ns per element, but a shift
   by a variable count takes 1.07 ns: it is not vectorized. So masks come from `x & -x`, and shifts are multiplications.
3. **The first such version gained little** (604 against 516 MB/s, one run each). Three long loop bodies stayed
   scalar and took 31% of the samples.
4. **Splitting those loops** gave the table below. The same step made the minimum and maximum of the
   statistics plain `Math.min` reductions; that part was not timed alone.
5. `dontinline` for the decoder's methods shortened the first pass by 0.1-0.2 s and changed nothing later.
   Not worth a JVM flag. Copying fields to local variables in the gather loop changed nothing.
6. **Exponents** were the worst format: NumPy's default `%.18e` took the general parser at 125 MB/s. With
   `e+dd` and 19-digit mantissas in the scalar decimal loop it is 722 MB/s (separate runs).

Three alternated runs, each the median of 5 passes, with statistics, in MB/s:

| Input | Scalar kernels | Vectorized loops |
|---|---|---|
| Dense ids | 417, 391, 486 | 832, 901, 941 |
| 19-digit ids | 767, 741, 738 | 817, 909, 867 |
| 2 dimensions, 6 decimals | 446, 491, 341 | 1221, 1136, 804 |
| 32 dimensions | 559, 560, 573 | 861, 856, 804 |
| Every field quoted | 222, 226, 122 | 206, 196, 195 |

The cost is compilation: in a fresh one-core JVM the first 213 MB of dense edges take 1.0-1.1 s against
0.8-1.0 s, and the first 640 MB take 1.5-1.6 s against 1.7-1.9 s. Peak RSS is 70 MB either way. Processors
without AVX-512 were not measured.

## Rate of each format

`bench/loading DIRECTORY`, with statistics, median and range of 5 passes. Megabytes are those of the file.

| Input | MB/s | M records/s |
|---|---|---|
| CSV, dense ids | 939 (789-978) | 44.1 |
| TSV with CRLF | 899 (825-1035) | 40.3 |
| CSV, 19-digit ids | 965 (904-1030) | 20.4 |
| CSV, host names | 599 (583-603) | 12.7 |
| CSV, every field quoted | 191 (174-208) | 7.0 |
| Columns aligned with spaces | 242 (218-256) | 9.0 |
| CSV, gzip (`gzip -t`: 74 MB/s) | 94 (86-97) | 9.0 |
| CSV, zstd | 180 (156-216) | 17.0 |
| Points, 6 decimals | 1289 (604-1370) | 62.7 |
| Points, 17 digits | 622 (441-640) | 16.6 |
| Points, `%.18e` | 722 (602-750) | 14.2 |
| Points, 32 dimensions | 662 (438-683) | 2.5 |
| Points, 768 dimensions | 469 (396-504) | 0.07 |
| Parquet, Snappy | 270 (252-292) | 17.9 |
| Parquet, zstd | 237 (218-295) | 23.0 |
| Parquet, version 2 encodings | 421 (365-520) | 34.1 |
| Parquet, 138 MB row group | 695 (603-701) | 32.8 |
| Parquet, host names | 144 (133-153) | 7.2 |
| Parquet, 32 dimensions | 822 (776-994) | 3.2 |

## The gap that this left

Dense CSV is still 8 times below the read roofline. The scalar gather and the expansion of separator masks
are the two largest items in the profile. The Vector API could replace both with byte compress and permute
on AVX-512 VBMI2; it was not tried, because it needs a second code path and is slow until C2 compiles it.
Quoted and padded fields are parsed one by one. Above about 100 columns a window has too few rows to vectorize.

## Parsing backwards from the line ends

On an EPYC of family 25, text parsing took 17.7 of the 10 GB night's 250 core-seconds. Expanding separator masks, gathering by
strided positions and one loop that C2 had left scalar took 8.6 of them. Two prototypes, without I/O or validation, in MB/s
(one run, with `-XX:UseAVX=2` in parentheses):

| Design | Weighted edges | Sparse ids | 2-D points |
|---|---|---|---|
| Row-wise scalar SWAR without any index | 455 (446) | 782 (736) | 454 (383) |
| Index only line ends; each column's vector loops move a cursor per row backwards (**chosen**) | 978 (524) | 958 (617) | 1,240 (404) |

I expected the first to win. Going backwards, digits are already aligned for conversion, and signs, quotes and spaces are the same
step: skip an optional byte. The first real version reached only 633 MB/s with I/O. What helped:

| Change | Effect |
|---|---|
| All vectors in one array at aligned constant offsets, and 256 rows per call | 583 to 891 MB/s in three runs; 512 and 1,024 rows gave 565 to 578 |
| A mask before `a[i] * x`. C2 otherwise emits `vpmullq` with a memory operand, which took about 3 ns per element | That loop fell from 840 to 238 samples |
| Decimals with a fixed scale lose their point in the gather and take the integer path | 8 loops instead of 15; not timed alone |
| Decimals of up to 19 digits use the vector loops, and only their scaling is scalar | 17 digits: from 0.73 to 1.40 times the old rate |
| The vertex sketch hashes in a separate, vectorized loop | 2.3 to 1.0 core-seconds per night |
| `Hashing.hashBytes` loads words | Host names: 408 to 485 MB/s |
| Forced inlining of the scalar search for a field's start; vector loops from 8 rows on | No gain; slower. Dropped |

Old and new code ran alternately in one JVM, with statistics; medians of 7 passes, in MB/s. Rows come from different runs, and the
machine's speed varied by up to 1.5x between them.

| Input | Separator index | Line index |
|---|---|---|
| Weighted edges | 610 | 1,040 |
| The same with `-XX:UseAVX=2` | 458 | 647 |
| Sparse ids | 525 | 901 |
| 2-D points | 728 | 1,104 |
| 32 dimensions | 712 | 876 |
| 17 digits | 305 | 426 |
| Every field quoted | 132 | 871 |
| Host names | 464 | 485 |
| Columns aligned with spaces | 139 | 143 |
| `%.18e` | 577 | **470** |
| 768 dimensions, two runs | 339, 367 | **263, 321** |

The last two are slower, because their scalar loop must now find each field's start. The separator index was not kept as a second path for
them; commit 9cea8d4 has it. In the night, parsing fell to 9.2 core-seconds. Aligned columns still take the row parser.

## Long decimals, backwards

`LongDecimalParser` searched for a field's start and then loaded the same words again to parse them. It now parses from the field's end, which
finds the start as a by-product. Three alternating runs of `LoadingBenchmark` on normally distributed values, with statistics, in MB/s; checksums were equal.

| Input | Before | After |
|---|---|---|
| `%.18e` | 473, 360, 514 | 533, 462, 577 |
| 768 dimensions | 315, 224, 279 | 375, 403, 371 |

The median gains, 13% and 33%, compare with losses of 19% and 13% to 22% above. The separator index was not timed again.
