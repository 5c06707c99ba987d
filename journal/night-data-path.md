# The data path of the 10 GB night

## Problem

On 16 workers of 256 MiB the night was no faster than in release 3.0.0 ([night-cold-code](night-cold-code.md)). It sent 8 GB for a stored input of 3.5 GB.
Unless stated, the figures below are from `bench/night`'s input with seed 70211 and 200 parts, on a machine that other work overloaded. So counts are reliable, and CPU times only within one run.

## Where the time went

The night is bound by CPU time, and no job waits for the disk or a barrier. `winnow explain` gave the last job 3.9 s of queueing, 7.4 s of loading and 4.3 s of computing, but 0.04 s of replicating and 0.17 s of publishing.
Its load was 16 tasks of 1.2 s, which waited for the cores of larger jobs.

In `perf`, the workers took 212 core-seconds. Threads other than the tasks' had 90 of them, and the drivers 9 more.
**Every wake-up runs with cold caches:** a stream over an empty list took 18 µs, and building a block's path 20 µs. A credit of 400 KB cost about 1.5 ms on both sides, of which its copies are under a third. These three figures are derived from the profile and estimated call counts. So events count, more than bytes.

A temporary log of every read, block and launch divided the bytes:

| Cause | GB |
|---|---|
| Second replicas of the input | 3.6 |
| Remote scans of the input, of 12 GB scanned | 3.6 |
| Shuffles, broadcasts and remote writes | 0.8 |

I had suspected the remote writes, but they are 0.25 GB. They come from jobs with one or two load tasks, whose output exceeds a machine's share, and they stay. The remote scans had three causes:

| Cause | GB of launches |
|---|---|
| 167 queued attempts moved to an idle worker, because loopback was priced at 2 GB/s. Some moved four times, so this overstates the bytes | 2.4 |
| Equal scans of unequal loads: 200 parts gave 34 tasks for 16 workers | 1.4 |
| A moved load left one worker with two shares, of which one was scanned elsewhere in every round | 1.0 |

## Changes

| Change | By itself |
|---|---|
| While several jobs keep the workers of one host busy, a transfer is priced at 10 MB/s, and a wide load's tasks do not move | With the next row: remote scans fell from 3.6 to 1.7 GB, and cancelled attempts from 255 to about 85 |
| A shared part is cut where a load task is full | The differences between equal scans and their holders fell from 1.4 to 1.0 GB |
| On up to 32 machines, a load's blocks take the size that the final cap is expected to allow | 1,130 instead of 1,935 input blocks, 3,600 instead of 5,750 block files, and 430 instead of 640 grant requests |
| A file's first call opens it, and the call that reaches its end also checks and closes it | A small part takes one call instead of four or more. Input threads took 6.7 instead of 9.6 core-seconds, and the tasks' side 3.5 instead of 5.7 |
| A holder waits 50 ms for the next credit with the file open | Opening took 1.2 instead of 3.8 core-seconds, with a quarter fewer credits |
| The sampler starts tasks once per sample, and without streams | 1.2 instead of 2.6 core-seconds |
| Huge pages for the JVM's wholly resident ranges | 3 to 4% of the workers' CPU time; see below |

The CPU times of a row are from a second and a fifth night. Unchanged k-means code differed by 6% between them, and the later night had warmer code, so the rows overstate their gains.

The first row changes nothing on separate machines. There an idle worker has idle cores, and the link's rate already keeps long scans with their holders.

### Huge pages without their memory

`UseTransparentHugePages` costs 3 to 5 MiB that a small worker lacks, and separate clusters could not resolve its gain. I applied `MADV_COLLAPSE` from outside to every second worker of one running cluster,
for the ranges of 2 MiB that were at least 94% resident. Those were about 27 per worker. Each cell has the CPU seconds of those 8 workers, and of the other 8, in one night.

| | Two nights before | Two nights after |
|---|---|---|
| All threads | 92.9, 94.3; 81.7, 81.8 | 70.2, 73.4; 70.3, 72.7 |
| Heartbeats | 1.58, 1.60; 1.36, 1.35 | 0.97, 1.13; 1.09, 1.25 |

`JvmHugePages` does that once, after the warm-up, and only for wholly resident ranges. A worker without a warm-up has few of them. **Halves of one cluster resolve about 1.5%,** where two clusters differ by 10%.

## What failed

**Input blocks of half a share on small clusters,** as the rounds of large clusters have. They cut the block files from 5,750 to 3,150. But in `StoppedWorkerCapTest`, an accepted job on 8 machines at fraction 0.88 then lost two workers,
and found no room for its replicas. A plan leaves each machine room for one block of the final cap only. So the blocks now follow a low estimate of the record count, from the bytes that the count tasks have opened.
An input whose first rows are far shorter than the rest can still get blocks of up to half a share, and an unreadable file is charged as one.

## Result

`bench/night --seed 70211 --parts 200 --runs 2 --costs` alternated with release 3.0.0 on 16 cores of an otherwise idle machine, with a new cluster for each pair of nights.

| Series | Version | First nights, s | Second nights, s | Workers' CPU-s, medians | GB sent |
|---|---|---|---|---|---|
| A | f8e8bc51 | 11.98, 11.48, 11.01 | 9.89, 8.81, 10.07 | 163; 141 | 7.1-7.5 |
| A | With input blocks of half a share | 10.52, 9.39, 9.10 | 8.97, 9.16, 8.37 | 126; 125 | 5.5-6.3 |
| B | f8e8bc51 | 14.91, 9.80, 15.09 | 12.15, 9.21, 13.01 | 190; 164 | 6.7-7.5 |
| B | 2a4e0c1b | 12.89, 12.70, 13.76 | 9.75, 11.43, 12.31 | 171; 157 | 5.7-6.0 |

Series A ran without the reference checkers, and its version is not the final one. Series B was verified, and includes other changes. Its host was busy: its runs waited 7 to 100 s for the host's CPUs, against under 0.5 s in A.
By the medians, the first night is 1.22 and 1.16 times faster, and the second 1.10 and 1.06 times. Only the first nights of A have ranges that do not overlap.
**The target of 1.6 is missed.** The night sends 66,000 messages instead of 86,000, and the release 48,000.

## What is left

These are the workers' 149 core-seconds in a fifth night of series A's version. The coordinators add about 7, and the client 5.

| Part | Core-seconds |
|---|---|
| Algorithms | 35 |
| Parsing, statistics and the page codec | 17 |
| The JVM's copy and CRC stubs | 7 |
| Operating system: sockets, block files, source reads and wake-ups | 32 |
| Compilers and garbage collection | 8 |
| The JDK, the interpreter, storage, transport and drivers | 50 |

The target needs about 100 for all processes, and the first four rows alone have 91. In the last row, the largest item is the encoding of messages, with 1.2.

## Not built

| Option | Saves, derived from the profile | Why not |
|---|---|---|
| `RWF_NOWAIT` reads on the task's thread | 5 core-seconds | Such a read starts read-ahead, which may block on a hung disk, and a real night's input is not cached |
| Input reads of 1 MiB | 3 | 1 MiB of the budget's slack, and they would become direct reads without read-ahead |
| `sendfile` for copies | 3 | It does not apply with TLS |
| Scans that group the writers of one cell, on 1,000 workers | A sixth of the remote scans, which is 3% of that night's bytes | A writer spreads its copies over three machines. A scan of two writers would be local only if they copied to each other |
