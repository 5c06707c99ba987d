# Fewer S3 requests, and reading ahead

## Problem

Each Parquet column chunk took a request, even beside the previous one, and only one row group was requested at a time. The production forest would have taken 780,000 requests.
A small part took five: its signature, its footer and three chunks. No benchmark read Parquet or S3, so `generate` and `bench/night` got both first.
PyArrow 25 reads the generated files as equal to their CSV. Its own Snappy files of the three largest jobs have the same size within 1%, and its zstd files are 3 to 12% larger.

## Options

| Option | Verdict |
|---|---|
| Merge the chunks into one response, and read it in order | Not possible alone: the columns of a row group advance together |
| Leave more responses waiting in their sockets | Hides latency, but neither merges requests nor transfers in parallel. Kept for small parts |
| Reserve a buffer beside the workspace | A worker of 256 MiB has no room beside the 64 MiB |
| Give a fixed half of the workspace to a buffer | A file with large dictionaries would load from a disk and be refused from S3 |
| Use what the footer proves that decoding cannot need (**chosen**) | The limits are unchanged. If no row group fits, its chunks are megabytes each, and get a request each as before |

`FetchPlan` merges the selected chunks of a split across gaps of 1 MiB. `PrefetchingSource` fills a ring buffer of about 32 MiB from requests of 8 to 16 MiB, each on a virtual thread.
Those threads copy under a lock, so that none writes to task memory after the split has ended, and nobody waits for a stalled one. A part of up to 8 MiB is read whole,
and `ReadAheadOpener` requests the next 16. Only the split at byte 0 reads the signature, as part of its first range.

I expected one request for a small CSV part too, and got three: the header was read again from byte 0, behind the response that had supplied the signature. The source now keeps those bytes.

## With latency

One forest job ran on 2 workers of 1 GiB, which shared 3 busy cores with `MockS3Server` at 30 ms per request. The versions alternated, without a warm-up, and all digests were equal.
The new one also has 25 minutes of other changes to the engine, which the local rows control for.

| Input | Before: reads; s | After: reads; s |
|---|---|---|
| 16M edges in row groups of 122,880 (213 MB), from S3 | 405; 2.64, 2.74, 2.62 | 31; 1.85, 1.69, 1.50 |
| The same from a disk | 5.77, 1.47, 1.28 | 4.79, 1.76, 1.23 |
| 8M edges in 1,000 parts, from S3 | 5,004; 18.3, 18.0, 17.8 | 1,003; 2.48, 2.17, 2.17 |
| The same from a disk | 1.94, 1.74, 1.33 | 2.70, 1.71, 1.55 |

The large file takes one read per 6.6 MiB. Five listings, the inspection and the sample precede the load one after another, which is about 0.25 s of its time (derived).

## Nights

`bench/night --seed 4105 --workers 3` ran at commit dd37e901 on 3 cores, which MinIO shared. The machine's load average was near 100, and equal nights differed by up to 70%, so
only the counts are firm. All digests were equal within a series. The first series passed `verify-batch`; the others were not verified.

| Scale | Input | From a disk, s | From MinIO, s |
|---|---|---|---|
| 0.1 | CSV | 11.1, 10.1, 7.24 | 11.6, 14.2, 8.15 |
| 0.1 | Snappy | 11.0, 10.0, 7.11 | 12.1, 11.7, 8.86 |
| 0.1 | zstd | 9.69, 11.3, 11.1 | 8.55, 9.44, 7.97 |
| 0.2 | CSV | 13.2, 15.0, 8.85 | |
| 0.2 | Snappy | 13.2, 10.7, 10.9 | |
| 0.2 | zstd | 12.9, 12.2, 13.0 | |
| 0.3 | Snappy | 17.3, 14.4, 13.2 | 18.4, 14.4, 16.6 |

The three formats at scale 0.1 took 1,176 reads together before the change, and 479 after it. Snappy alone takes 189 reads at scale 0.1 and 366 at 0.3, which is one per 2.9 and 5.1 MiB.
Every night also takes 240 listings, six per job, so at scale 0.3 there is one request of any kind per 3.1 MiB. At scale 1 that would be about 5 MiB (extrapolated).

Parquet is level with CSV here although it [costs more to decode](input-read-path.md), because decoding is only 3 to 7% of the workers' CPU time at these scales. A larger night may not be level.
The warm-up still has no Parquet job, since small workers peak at 240 of 256 MiB.

## Larger nights

The same benchmark ran at commit e5cba917, with the faster Snappy loop of input-read-path.md. The first night of each series was verified, and all later digests were equal. Load averages were 50 to 150.

| Scale | Input | Seconds | Workers' CPU-s |
|---|---|---|---|
| 0.25 | CSV | 13.0, 10.8, 9.96, 9.47, 7.68 | 29.3, 25.3, 24.0, 22.3, 18.1 |
| 0.25 | Snappy | 12.5, 11.1, 10.2, 9.21, 9.21 | 30.1, 26.4, 24.1, 22.0, 21.8 |
| 0.25 | zstd | 10.5, 10.2, 10.6, 8.75, 11.4 | 25.8, 24.7, 25.2, 21.5, 27.3 |
| 0.5 | Snappy | 17.1, 14.7, 16.2, 15.3 | 41.3, 37.5, 41.3, 38.2 |
| 0.5 | Snappy from MinIO | 16.2, 19.6, 18.4, 20.8 | 39.0, 46.7, 43.2, 49.0 |

The night from MinIO took 553 reads and 200 listings, which is one request per 4.3 MiB. A job now takes five listings, because the lookup of its object also shows whether another key has that prefix.
A night that is mostly one forest would not be level: per edge, Snappy costs about 10 ns more than CSV and zstd about 20, of 70 to 100.

The threads that fetch take 0.8 ns per byte, half of it in the kernel. I suspected that each stored buffer woke all waiting requests, and woke only the reader instead. They took 10.7 ns per edge either way, so that was dropped.
