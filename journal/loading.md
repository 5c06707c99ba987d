# Copies during loading

Release 4.0.0 removed the deferral ([write-grants](write-grants.md)), and restored a simpler one after measuring that ([real-machines-4](real-machines-4.md)).

## Problem

Loading was more than half of the production night. Parts have one copy, so the slowest machine decides when loading ends: 27 s against
12 s for the fastest of 32. It sent and received as many copies as the others, on threads with a higher priority than its tasks.
Acceptance came another 9 s later.

All runs below used a tenth of the production night on 16 machines of 3 cores, with TLS and a cold page cache. Each machine has the production
load: 5 GB to read and 1.7 GB to store. The machines differ by up to 2x in speed, and the network tunnel runs on their own cores.
All forest digests were equal.

## Profile

CPU-seconds per machine for the whole night, as the mean of three machines, with deferred copies.

| Threads | CPU-s | Largest parts |
|---|---|---|
| Tasks, mostly loading | 19.5 | Copying from the page cache 3.3, allocating and clearing pages 2.6. No Java method exceeds 0.5. |
| Task helpers, in rounds | 4.7 | |
| Network tunnel | 5.4 | |
| Receiving copies | 4.2 | |
| Sending copies | 3.5 | |
| JIT compiler | 2.3 | |
| Virtual device threads | 1.9 | |
| fsync | 0.8 | |

Replication takes about 15 of these 46 s. The parser's profile is flat, so its per-row work was left as it is.

## Why acceptance trailed

The per-machine rates showed writers that sent a steady 70 MB/s for 10 s, all to one idle peer. That is the rate of one pair of these machines.
A second or third successor was granted only while two thirds of its share of the cap were free, and the reservations of running attempts alone took half.
A quota also kept its whole reservation, about 15 times the records that it had written, until its copies were reported.

The simulation reproduced it, with 32 machines and the headroom of 160 machines at fraction 0.125. Closed quotas were already reduced to their blocks.

| Rule | Quotas with 1, 2, 3 successors | Copies of a typical writer per successor |
|---|---|---|
| Before | 1,257, 98, 20 | 179, 6, 2 |
| The first successor rotates, and a quota is limited to the expected output | 1,002, 321, 52 | 53, 81, 51 |
| During loading, every successor needs only a third free (**chosen**) | 8, 37, 1,314 | 59, 60, 56 |

## Options

Rounds start before acceptance, and most machines are idle during the prefix merge. So copies can wait. Each row is one run; times are
in seconds. "Result" is the time from the first load task to the end of the digest, and "done" is the time to publication, which needs acceptance.

| Machines | Policy | Fraction | Loading | Merge | Result | Done |
|---|---|---|---|---|---|---|
| A | Copy at once | 0.5 | 21.4 | 3.2 | 31.2 | 31.2 |
| A | Avoid saturated successors | 0.5 | 17.0 | 3.4 | 29.2 | 29.3 |
| A | Also wait while the writer is saturated | 0.5 | 12.1 | 4.8 | 24.2 | **32.6** |
| A | The same, and evict the worker's own blocks | 0.5 | 9.2 | 4.0 | 23.2 | 26.6 |
| B | Copy at once | 0.5 | 22.7 | 3.2 | 33.1 | 33.1 |
| B | Wait, with the new quota rules | 0.5 | 14.0 | 3.9 | 27.2 | **38.2** |
| B | The same | 0.9 | 11.9 | **8.4** | 27.4 | 27.5 |
| B | The same, and evict the worker's own blocks | 0.9 | 8.7 | **8.6** | 24.8 | 24.8 |

- Waiting nearly halves loading, but **lost in two runs**, because the slowest writer's backlog outlasted the rounds. In the first it had one successor. In the
  second it sent 100 MB/s, mostly to two. Sixteen machines at 0.5 hold only 8 times the input, against 20 times in production.
- With enough successors the merge became twice as slow. I had defined saturation by runnable threads, and a merge task that waits for the network looked idle,
  so its machine received 100-200 MB/s of copies. A round's task now claims the whole worker, and a copy prefers an idle successor even after its deferral has ended.
- The runs above copied the blocks of a worker's first 2 s at once, to spare short loads. In those seconds the disks read 300 MB/s, against 750 later. The driver now
  decides by the input's size instead, so large loads wait from their first block and the 10 GB night never does.

## The worker's own blocks

Evicting them after their fsync saves 4 CPU-s per machine and 3 s of loading, because fresh pages are expensive in these virtual machines (page-cache.md).
The two scans then read from the disk and lost 1.1 and 2.6 s together, so the gain was 1.0 and 2.6 s. On a disk of 250 MB/s each further read would take 7 s.

The cost of a fresh page is hard to measure at run time, because the source's read-ahead takes most pages. The disk is easy to measure: the worker times
the read of one evicted block, under the present load, and evicts only above 400 MB/s. The read that sends the deferred copy fills the cache again while the
cores are idle, so only the first scan reads from the disk.

## At full scale

The production night on 160 machines, one run each, on different machines and with other changes between the commits:

| Commit | Loading ends: median, slowest machine | Acceptance | Night |
|---|---|---|---|
| 596541e, before these changes | 22 s, 38 s | | 106.7 s |
| 48acfb04 | about 14 s, 18.0 s | 44.9 s | 69.5 s |

Acceptance misses its target of 20 s by far, but came 17 s before the result needed it. Most copies had ended after 33 s; I did not find what the last ones waited for.

The 16 merge machines still sent about 130 MB/s and wrote up to 100 MB/s during the first 6 to 9 s of the merge, because their deferral ended then. That probably costs the merge
a few seconds. A longer deferral would move those copies into the filter round. I left it: it could not be measured in time, and until acceptance a lost machine loses
its single-copy parts.

## Not adopted

- **Sorting edges by their first id.** A radix sort and gather took 6.4, 7.3 and 17.5 ns of CPU per row for 4,096, 65,536 and 917,504 rows, and left 19, 14.6 and 10.9 of
  the id's 27 bits. The middle size saves 16% of the bytes for 1.4 CPU-s per machine. That is about 3 CPU-s saved in all, but only 0.7 during parsing, which is the
  critical path now (derived). It would also change the row numbers. The page format stays at version 1.
- **Direct reads of the source** took 0.04-0.27 CPU-s per GB in a C program, against 0.23-0.39 with eviction. They would lose the kernel's read-ahead for under 1 CPU-s.
- **A low priority for the copy threads** was not built. About 20 of them run beside 3 tasks, so even the lowest nice value leaves them 40% of the CPU, and
  starved transfers would look like faults to the timeouts.
- **Letting a successor decline a copy.** The transport may repeat a request, so a declined copy could exist uncounted. The writer asks first instead.

## The disk reservation

Three times the source was too much for files with unused columns, and too little for compressed ones. One task now parses 4 MiB of the largest file.
In `InputSamplerTest` its estimate is within 5% for CSV, gzip and Parquet. The reservation is based on uncompressed records and not on encoded pages,
because plans are: a job whose plan exceeds its reservation may have to discard its input. The production forest reserves 54 instead of about 80 bytes per edge.

## Second pass: the load first, then the scan, then the copies

These runs use a fifth of the production night on 32 machines, one run each. Times are from the submission.

| Commit | Change | Slowest load ends | First scan: median, slowest | Acceptance |
|---|---|---|---|---|
| cb4699ce | | 11.6 s and 15.1 s | 2.0 s, 9.4 s | 29.8 s |
| a27354e3, switched off | Copies also wait for the first scan | 12.5 s | 1.5 s, 2.6 s | 31.9 s |
| a27354e3 | Small parts and driver-ordered copies wait too | 7.9 s | 1.4 s, 2.9 s | 32.7 s |

- **The deferral had the wrong end.** It lasted as long as the worker's own load, so it ended first on the fastest machines, in the middle of their scan.
  Copy threads outrank tasks, and such a scan took 9 s instead of 2 s. A worker now says what it does for the job: nothing, a task, or loading and
  the first scan. That replaced the meter of runnable threads, which also took every other job's task for a reason to wait.
- **The first 4 s loaded a quarter of what they could.** The 37 small jobs have parts under 1 MiB, which ran as short tasks before and above the
  forest's. And the blocks of the first tasks had no successors, so the driver copied them at once. I changed both together, so their separate gains are unknown.
- **The night did not get shorter on 32 machines** (36.5 s in both a27354e3 runs), because there the copies are the critical path: 1.7 GB out and
  1.7 GB in take 2.3 of a machine's 3 cores at 145 MB/s. The slowest machine received a full share, and sent its last block 11 s after the median one.
  A successor now reports its own backlog, and gets no copies from writers that are ahead of it (20751bfa).

On 160 machines (75beec15) the night then took 78.8 s, worse than before. The driver's host was one of the slowest machines, and its own load ended at 30 s.

- The cap follows the proven record count, which started at 16M of 30B. The first tasks had no quota, wrote small blocks, some to other machines, and
  asked the late driver for each. The median load ended at 21 s in that run and at 12 s in the next, on the same machines. In a simulation of that load, with
  messages to the driver delayed by 300 ms, there were 93 deferred requests and 148 remote writes. Every core now first counts 4M records, about 6% of the input, which leaves none of either.
  Using `--min-records` as the bound would be free, but is no proof.
- Eight tasks per core instead of 16 reduce the driver's messages from 27,000 to 20,000, and halve the sketches that it merges.
- The limit of 256 deferred blocks was about the size of a machine's load, so the slowest machine started to send while it loaded. It is now 512.
