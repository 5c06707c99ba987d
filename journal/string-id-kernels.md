# Batch kernels for string ids

The problem: after [string-ids-at-load.md](string-ids-at-load.md), the forest of 100M rows on 1M hosts took 1.9x the time of dense
ids with IPv4 addresses and 3.3x with host names of 28 bytes. The target is 1.75x.

## Result

`bench/string-ids --seed 9127` on an idle machine: three clusters of each commit in turn, three runs on each, every result verified.
Seconds are the median of the clusters' medians. The commits also differ in other work, which the dense column shows.

| 52a03bd5 → 60bc8ed4 | Dense | IPv4 | Host names |
|---|---|---|---|
| Loading: the address decoder; the name cache and vector hashing | 0.67 → 0.68 | 1.03 → 0.83 | 2.47 → 1.76 |
| `select prefix`: the partitioning map tasks | 0.33 → 0.44 | 0.56 → 0.62 | 0.97 → 0.86 |
| `filter`: unchanged | 0.31 → 0.37 | 0.67 → 0.65 | 0.72 → 0.65 |
| `resolve names`: batch lookups | | | 0.21 → 0.18 |
| The rest, by subtraction, with columnar formatting | 0.19 → 0.12 | 0.39 → 0.35 | 0.61 → 0.49 |
| Submission to result file | 1.49 → 1.60 | 2.64 → 2.45 | 4.98 → 3.94 |
| Range of the nine runs | 1.31-2.28 → 1.22-2.27 | 2.39-3.61 → 1.88-3.12 | 4.35-6.51 → 3.55-5.41 |
| Against dense ids | | 1.77x → 1.53x | 3.34x → 2.46x |

Addresses meet the target, although part of that ratio's gain is the slower dense column. Within one run, the ratios were 1.34 to 2.01
for addresses, and 2.22 to 3.02 for names. The results' digests did not change.

## Changes

Rates are those of `LoadingBenchmark` on 6.25M rows and a busy machine, where dense ids gave 46M rows/s. Samples are milliseconds of CPU
time in one profile of four workers with 25M rows.

| Change | Its own gain |
|---|---|
| `ColumnDecoder` reads four octets backwards, like four integers, and `StringColumn` keeps the numbers until someone asks for text | 13.5 → 21M rows/s |
| Names lie in the cache's slots, so a lookup takes one cache miss instead of two; hashes come from vector loops over transposed words | 4.5 → 7.0M rows/s |
| Probing starts at an even slot, so the second probe is in the same cache line | Later probes fell from 77% to 43% of the time of first probes |
| Map tasks append names to one region per partition, instead of removing duplicates that a load task had already removed; the other dictionary tasks take batches | About 1,600 → 900 samples |
| `ColumnarFormatter` takes addresses as two fragments, and strings as up to eight | Addresses: about 530 → 100 samples |

A slot of 32 bytes holds a name of up to 30 and its 64-bit hash. The hash replaces the first word, of which it is a bijection when the other
words are given, so the comparison is still exact.

## Why names miss the target

The target allows 1.2 s more than dense ids, and names take 2.3 s more.

| Extra time | Seconds | Roofline |
|---|---|---|
| Loading | 1.08 | About 0.5 per core: 12.5M cache misses at the measured 10 ns, 280 MB more text at the 1.2 GB/s of finding and copying fields, and 110 MB more blocks in two replicas |
| Two scans and a merge of sparse ids, which addresses pay too | 0.46 | 0.12 for the filter's 12.5M cache misses |
| The dictionary and `resolve names` | 0.42 | Every load task sees every name, so 450 MB are shuffled and compared |
| The rest | 0.37 | The result has three times the bytes, and SHA-256 is serial |

## Tried without gain

- **Probing within the cache line in `PackedVertexTable`.** Small labels leave up to 3 spare bits in an entry, so an id can take any of 8 slots
  and almost none overflows. I expected 110 ms per worker. 12.5M lookups took 255 ms instead of 269 ms: the overflow table's share of the
  profile had belonged to the prefix's merge. Not kept.
- **`System.arraycopy` per field** instead of four words: equal.
- **A direct-mapped cache** needs no probing, but by calculation 20% of the lookups would miss at this load, and each miss stores a name.

Not built: storing each load task's own dense index instead of the hash. Blocks would be as small as for dense ids, the prefix would translate
only its selected edges, and the filter would translate each name once. I estimate 1.9x from the rows above. Every algorithm's scan would have to
know about the indexes, and on the fleet, where 79% of a task's names are distinct, it gains nothing.

## Rounds

`winnow plan matching --records 1000000000 --vertices 4000000 --workers 1000 --memory 256m --max-input-fraction 0.02` accepts the weighted
matching with 5 rounds for dense ids and addresses (`--sparse-ids`), and with 6 for `--id-type string`, with TLS too. That job was not run.
Verified runs of 8M rows with `--task-memory 6m` took 2, 2 and 3 rounds for a forest with dense ids, addresses and names, and 3, 3 and 4 for a
weighted matching.
