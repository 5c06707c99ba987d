# What the slowest machines do

## Problem

In the production night on 160 machines (b6e0910d, 43.2 s), the median machine had loaded after 9.2 s and the slowest after 17.2 s. The first scan started 1.4 s later, and the forest was accepted at 28.8 s.
The figures below are from that night's logs and CPU samples, and from single nights on 33 machines with the same load per machine. Other changes came with each of those, and the hosts' noise exceeds every gain here.
So a change is judged by the counter that it acts on, and **no gain in a whole night was measured.**

The slowest machine had used 33.6 CPU-s by the end of its load, and lost 13.7 to other tenants. The median one used 23. It received few copies meanwhile, and was not chosen for a merge.

## Causes and changes

| Cause | Evidence | Change | Result |
|---|---|---|---|
| A worker had 4 direct read buffers for up to 7 loads. A load without one reads 128 KiB at a time through the page cache and blocks, so further loads start | Machines either ran at most 4 loads, or stayed at 6. Most of the latter also waited for their disks. A regression over all machines gives 0.16 CPU-s of input threads per unbuffered task | Up to two buffers per core, in the same share of the reserve: 8 of 2 MiB instead of 4 of 4 MiB | On 33 machines the input threads took at most 1.8 CPU-s, against up to 2.7 without a remote load on 160. The median machine's first 20 tasks took 5.0 s against 5.3, and 4.4 against 4.5 |
| The first remote load of a holder ran to its end, at about 30 MB/s | It cost the holder 0.9 CPU-s of input threads, and about 2 more in the transport and tunnel (derived), against 0.9 for parsing the split. Its reader then was the last to finish but for the holders | It is cancelled at 1.5 times the stage's mean | No machine served a whole split in the next run. About 1 s for the slowest machine (derived) |
| The driver took 0.6 cores of its host during the load, with a pass every 3 ms | That host finished at 12.0 s | At most one pass per 25 ms while a long load has waiting tasks | The driver's CPU time in a simulated production load: 3.05, 2.96, 3.12 s against 4.32, 4.42, 4.29, alternating. The load took 22.48 s of virtual time in both |
| The driver's host exchanged 140 to 180 MB/s of copies when the load ended | Planning, the disk reservation and the dispatch took 1.4 s in two nights, and 0.25 s in one whose host was idle | On 64 workers or more, that host defers its copies until the first round starts | 0.40 and 0.19 s on 33 machines, against 0.3 to 1.4 s in four earlier nights there. **In the second night the result then waited 0.9 s for that host's copies,** which stalled during the merge. So the limit rose from 33 workers, and the net gain on 160 is derived. The copies that a successor orders are not deferred |
| The first scan of a slow writer started on another worker, and again on the writer | Both slowest machines served 50 to 110 MB/s while they scanned | A worker's slowness does not count against it if it is the only holder | Simulation only |
| Duplicates of its later scans read through the link that its copies needed | One machine with 0.7 cores sent 80 MB/s for 10 s, while its cell stored under 10 MB/s. Two of its 11 duplicates won, by about 0.1 s | No duplicate of a straggler while a holder that has proven to send slowly has yet to copy that input | Simulation only |
| A writer that the leader had marked as degraded skipped its own fsync, and sent each block to two others | By reading; no logged night had such a writer | It fsyncs its replica | 60 copies of 60 blocks in `CopyQueueTest` |

## Wrong guesses and rejected options

- **That hedges multiply a slow writer's bytes.** With its link limited to 40 MB/s, a real worker sent 670 MB both with and without a timeout that counts its other copies. The mean latency adapts in time. Dropped.
- **That the driver's code explains the 1.4 s.** On an idle core the planner takes 0.12 s, cold, and the rest of that barrier 0.24 s. Their profile is flat.
- **Writers that prefer the other two members of the driver's cell.** The host still received 100 MB/s, because one of those often declines, and it still sent its own copies. Dropped.
- **No duplicate or stolen scan of any input that awaits its copies.** A holder with slow cores and a free link then scans for 10 s instead of under 6 in `WorkStealingTest`. The rule therefore needs the evidence of a failed remote load, and stolen scans are unchanged.
- **A local reproduction of the first two causes** failed. Reads through the page cache are cheap on one machine, and a worker that signals stopped for 75% of the time had no split stolen.
  Its load took 21.9 and 21.2 s with the changes, and 20.4 and 20.7 s without, on an overloaded host.

## What remains

| Cost | Measurement | Obstacle |
|---|---|---|
| A slow machine's copies | 60 to 110 MB/s while 1.5 to 2 of its cores are stolen, and 250 to 290 otherwise. In two nights on 33 machines the result waited 4 and 5 s for them | Its tunnel gets 0.3 to 0.4 cores. Only fewer bytes help |
| Other jobs' parts on that machine | 6.4% of its source bytes and 200 MB of copies, or about 1.7 s (derived) | They would then run during its first scan, and delay those jobs as much |
| A writer whose three peers all run merges sends nothing until they end | 10 s, in two nights with 12 merge attempts on 33 machines | Under 0.1% per writer on 160 machines (derived). Accepting its copies would slow a merge |
| The load waits for its disk reservation | 1.6 s in one night, in which the coordinators applied no entry for 0.9 s | Not examined |
| The download | 4.0 s, of which the last second follows the workers' last byte | The client was not sampled |
