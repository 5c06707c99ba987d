# Jobs of a batch that share an input

## Problem

A forest and a matching on one export each list, fetch, decode, encode, store and replicate it. The question was whether the second load can be saved.

## What a second job costs

The input had 16M edges on 100,000 vertices, as 213 MB of Snappy Parquet in row groups of 122,880, on `MockS3Server` without delay. Two workers of 1 GiB shared 3 cores
with it, on a busy machine. The rows alternated, while the compilers were still warming up.

| Batch | Makespan, s | Workers' CPU, s | Reads |
|---|---|---|---|
| Forest | 1.76, 1.16, 1.08 | 3.39, 2.13, 2.10 | 31 |
| Matching | 2.18, 1.27, 1.08 | 4.15, 2.43, 2.23 | 31 |
| Both | 3.10, 2.22, 1.72 | 6.50, 4.69, 3.70 | 62 |
| Forest from a local file | 1.19, 0.95, 0.84 | 2.44, 1.94, 1.72 | |

A second job costs nearly a whole job, and loading is 60 to 69% of a job's time. In a profile of the pair, decoding had 25% of the workers' CPU time. Fetching had
9 to 28% more than a local read, by the forest's rows. So fetching and decoding are 35 to 50% of a job here, and storing and computing are the rest.

### From a local CSV file

After [the changes to the data path](night-data-path.md), four workers of 256 MiB on 4 cores ran the same batches on 30M edges in 568 MB of CSV, without a cap. The rows alternated, after one unlisted pass.
Each job's digest was the same in all batches.

| Batch | Makespan, s | Workers' CPU, s | Share of each job's time until acceptance |
|---|---|---|---|
| Forest | 1.59, 1.60, 1.38 | 4.35, 4.39, 3.81 | 65 to 68% |
| Matching | 1.44, 1.46, 1.40 | 3.99, 3.97, 3.70 | 59 to 65% |
| Both | 2.91, 2.99, 2.84 | 9.11, 8.66, 8.72 | 56 to 70% |

So one load for both would save at most 0.8 s, or 28% of such a pair (derived). The 40 jobs of the 10 GB night have 40 distinct inputs, and would save nothing.

## Options

| Option | Saves, of the second job (derived) | Why not |
|---|---|---|
| Both jobs use the same stored blocks | Its whole load, about 65% | A block's key, checksum salt, cap and deletion belong to one job ([engine](engine.md)). The contents differ too: a large forest stores runs sorted by weight and a matching does not, and names are hashed with the job's seed |
| One task decodes once and writes for both jobs | 35 to 50% | The jobs have different drivers, epochs, caps and splits. A refusal, a cancellation or a slow holder of one job would stall the other, and one faulty job may delay no other |
| The second job loads from the first one's blocks | Less, since it reads and decodes those | It waits for the first job's acceptance, so the loads no longer overlap. Sorted runs have lost the row order, which a reload from the source must reproduce. The first job could not delete its blocks when it ends |
| Workers cache the fetched bytes | The fetch, 9 to 28% | The cached records would count against no job's cap, and both drivers would have to give a split to the same worker at the same time |

## Decision

None was built. A shared load is refuted for the measured nights, and remains a miss for batches that repeat an input. The options that keep jobs independent save the least, and the one that saves most needs an input that is a catalog object of its own, with a
cap, a repair and a reference count. That is the design to build if nights turn out to repeat large inputs. The production night repeats none, so it would gain nothing today.
