# What the witnesses cost

## Problem

After [bug 536](bugs/catalog-identity/bug-536-submission-without-witnesses.md), the workers' fsyncs rose from 5,793 to 7,354 per night ([cost of the fixes](cost-of-fixes.md)).

## Cause

`bench/night --scale 0.02 --workers 16 --seed 8127 --costs` on 2 cores. The table has the first night of one run of each commit.

| Commit | `CATALOG_POSITION` | Other fsyncs | `StoreCatalogVersion` calls |
|---|---|---|---|
| 4dc3f606, before the fix | 2,036 | 3,255 | 0 |
| b6e0910d | 2,846 | 3,224 | 1,084 |

So the witnesses are the whole rise at this scale. The 10 GB night was not repeated. Submissions are not the reason, because a batch is one. Each first read after a change calls all 16 workers, and each write had two fsyncs, for a temporary file and the directory.

## On 1,000 workers

A submission waits for its log entry, and for 3 of 5 witnesses to handle one call, with one heartbeat and one write each. The other workers are called only while 3 witnesses are unresponsive.
A night of 40 jobs and 20 s at b6e0910d had 367 calls, which is 9 per job, among 833,000 messages of the workers. Each witness made 128 to 146 fsyncs for them, and each other worker 2. That is 67 per job, and 6% of all fsyncs.

## Change

A version of the same length overwrites the file's first sector, with one `fdatasync`. A process's first write still renames, because an earlier process may not have synced the directory.
Three alternating runs of the command above, all with valid results:

| Commit | `CATALOG_POSITION` | All fsyncs of the workers | Night, s |
|---|---|---|---|
| b6e0910d | 3,166, 2,904, 3,052 | 6,619, 6,389, 6,703 | 72.7, 62.5, 72.0 |
| 26d37c75 | 1,584, 1,505, 1,564 | 4,816, 4,771, 5,140 | 74.6, 67.2, 70.0 |

The time, which 2 cores bound, shows no gain. The second commit also has the logged witness groups and an unrelated change of the load. `IdleClusterTest` shows this change alone: one fsync per witness and submission instead of two.

## Not built

- Calling only half of the witnesses would wait for the slowest of those instead of the median of all, and the others store the version within 500 ms anyway.
- Reads that skip the witnesses would let a rollback undo a reported acceptance or result on a healthy cluster.
