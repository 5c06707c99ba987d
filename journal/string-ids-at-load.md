# String ids become integers during loading

The problem: a forest of 100M rows on 1M hosts took 3.1x as long with IPv4 ids as with dense integers, and 3.2x with
host names. The text was stored and replicated, every scan hashed it again, and two added rounds refused the fleet's weighted
matching. [vertex-names.md](vertex-names.md) has the first design.

## Addresses

| Option | Verdict |
|---|---|
| Detect an address column from the first rows, and refuse a later row that is not canonical | Not built: it refuses an ordinary log with one host name or IPv6 address in it |
| Detect it, and load again as names after such a row | Not built: it reads the input twice, and the driver needs another state |
| Classify each value: an address is its number, and hashes start at 2^32 | Chosen: no detection and no second read, and one code path for mixed files |

Addresses are now ordered by number, so ties and a matching's pairs differ from release 1.0.0. Keeping the hash order
would have needed the dictionary again. The result's pages stay INT64, and the page decoder formats them, so no
result writer or client changed.

## Names

Storing only hashes loses the information that separates colliding names, and the source may be gone after acceptance.

| Option | Rounds | Verdict |
|---|---|---|
| 128-bit hashes, unchecked | 1 | Not built: names could merge, and results would change |
| Per-task dictionaries with local indexes | 2 | Not built: on the fleet 79% of a task's names are distinct, and the indexes depend on the splits |
| Check the hashes in a further stage of loading | 1 | Not built: it is a round under another name |
| Store hashes and bindings, and check them beside the first round | 1, or 2 after a collision | Chosen |

A binding says from which position on a hash means a name. That makes the table a cache, which may be emptied at any time,
and keeps the input lossless. Ids are those of release 1.0.0: a forest and a matching of 2M rows with integer weights on 300,000
hosts have the same SHA-256 in both versions.

The price is the collision case. It needs a round that the plan lacks, and the discarded first round stays stored until
the next one commits. Planning that round always would refuse the fleet's matching again, for a risk of 1e-6. [Bug K49](bugs/algorithms/bug-k49-collision-without-spare-round.md) replaced that round with a restart.

A load task of 64 MiB holds 2M names of which 43% are new, by calculation, so inputs with string ids get tasks of up to 512 MiB.
With 6.25M rows per task, 8% of the names are stored.

## Measurements

`bench/string-ids --seed 7411` on an otherwise idle machine, three clusters of each commit in turn, with every result verified.
Seconds are the median of the clusters' medians. The commits also differ in other work, which the dense column shows.

| cd114ef → 81dfe0b | Dense | IPv4 | Host names |
|---|---|---|---|
| Loading, without storing the text | 1.12 → 0.67 | 2.21 → 1.09 | 4.06 → 2.47 |
| `index names`, now removed or beside the first round | | 4.27 → 0 | 4.64 → 0 |
| `select prefix`, without hashing | 0.37 → 0.35 | 1.08 → 0.58 | 1.04 → 0.95, with the dictionary |
| `filter`, without hashing | 0.42 → 0.33 | 1.17 → 0.71 | 1.30 → 0.78 |
| `resolve names` | | 0.46 → 0 | 0.40 → 0.21 |
| Submission to result file | 1.78 → 1.57 | 9.70 → 2.93 | 10.79 → 5.20 |
| Against dense ids | | 5.4x → 1.9x | 6.1x → 3.3x |

The target of 1.75x is missed, for names by far. Dense ids had become faster since the 3.1x and 3.2x were measured, and string ids had not.
For names, the two scans of sparse ids and the last round alone take 1.9 s of the 2.75 s that the target allows, and the file is three times as large.

Single changes were timed with `LoadingBenchmark` on 6.25M rows, on a host whose load was 25 to 45 on 32 cores. Dense ids gave
37 to 44M records/s in the same minutes, so these figures only show directions.

| Change | IPv4, M records/s | Host names, M records/s |
|---|---|---|
| First version | 6.6-9.3 | 2.5-3.2 |
| A bitmap of separators instead of a backward scan by words; probes in branch-free passes; octets checked in 16-bit lanes | 9.0-10.8 | 4.5 |
| Address arithmetic in vectorized loops: 23% of the profile became about 17% | 11.5 | unchanged |
| Fields copied by words instead of `arraycopy`: 17% of the profile became 13%, and 8% became 7% for names | within noise | within noise |

Wrong guesses:

- I expected 20 ns per name for the cache. The two dependent misses alone take a fifth of the loading profile, although they overlap in groups of 512.
- Eight resolving tasks were slower than four on four workers (0.6-0.8 s against 0.57-0.62 s), because each reads the whole dictionary. Their number now follows the slots.
- Copying and comparing names by words in the dictionary tasks gained nothing that this host could show.

Not tried: parsing addresses straight from the text, without a string column; one cache miss per name, with names in the
slots; and a 4 MB set of 32-bit ids for the forest's filter scan, whose table now takes 24 MB.
