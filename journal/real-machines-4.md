# Release 4.0.0 on separate machines

## Questions that one machine cannot answer

On one machine a byte costs almost nothing to send, all workers share one disk and its page cache, and no machine is slower than another. The disk also has no room for a fifth of the production forest.

1. A fifth of the production night on 32 machines, which gives each the production load. The rebuilt engine copies blocks while it parses, over one bulk connection per peer and within cells of four.
   Do those copies delay the load, as they did in [loading](loading.md), and can three connections carry them? Do sorted runs pay once the first scan reads from the disk? Which step decides the night?

## Set-up

32 machines of 3 cores with one worker of 6 GiB each, in 8 racks, with TLS and fraction 0.5. Three coordinators of one core, and a client of 8. `--preset production --scale 0.2 --seed 9137 --parts 384`,
one copy, and an empty page cache before each night. CPU seconds are those of whole machines, and include their network tunnels. The machines lose 5 to 50% of their time to other tenants, so they differ by up to 4x.

## The rebuilt engine was slower than release 3.0.0

| Two nights on one cluster | Seconds | CPU-s | Sent, GiB | Forest loaded after |
|---|---|---|---|---|
| 400cda44 | 74.8, 54.2 | 2,117, 1,986 | 75, 79 | 55, 38 s |
| Release 3.0.0 | 44.4, 47.0 | 1,702, 1,604 | 65, 68 | About 27 s |

Local runs and the simulation had shown neither cause.

- **Remote loads made slow holders slower.** The median machine had loaded its parts after 17 s. Idle workers then took or duplicated 140 of the slow machines' tasks, up to twelve from one holder.
  Text has 3.4 times the bytes of its pages, and sending a byte costs a holder about 5 ns, so it spent more on a task that it gave away than on one that it parsed. The last six such tasks took 39 s each,
  while their holder, whose queue was empty, was not allowed to repeat them. [work-stealing](work-stealing.md) had noted that its model charges a holder nothing, and I shipped it anyway.
- **Copies competed with the parser,** as [loading](loading.md) had measured. Of a machine's 62 CPU-s, parsing, sorting and the rounds took 19, reading the source 2 to 7, and copies 25, half of that in the tunnel.

Sorted runs do pay: the first scan took 1.0 s, and the input's copies are a quarter smaller. The `filter` scan had one task per machine, which took 2.8 s on average and 10 s on the slowest.

| Change | Replaces |
|---|---|
| A holder serves one remote load. The limit grows only if that was as fast as a local one, and falls to zero if it was not. The holder duplicates a remote load once it has a free core | A model of the link, which stays as a second condition |
| The copies of a long load wait. The target declines in its reply | In 3.0.0, a separate poll of each target's state |
| A slow worker keeps the long scans of its own blocks, and remote scans read the other replica first | Avoiding such a worker, which then had to send those blocks |
| A long load starts when half of the cores have counted their first records | 80% of them, which took 2.2 s |

2. On the same set-up: do these changes remove the regression, and what does the deferral gain by itself?

| Two nights on one cluster | Seconds | CPU-s | Sent, GiB | Forest loaded after |
|---|---|---|---|---|
| aff44f7a | 33.1, 34.7 | 1,765, 1,655 | 54, 54 | 16, 13 s |
| The same without the deferral | 39.5, 37.7 | 1,803, 1,708 | 55, 55 | 25, 27 s |
| Release 3.0.0, one night | 34.8 | 1,757 | 65 | |

These were other, quieter machines, and the forest's file equalled the release's. The deferral gains 4 to 5 s by itself, although the copies make the prefix merge take 4.8 to 6.0 s instead of 3.5.
The regression is gone, but nothing is gained: the cluster is now busy for most of the night, so CPU time is what remains.

- Remote loads still moved 8 GiB, since their time was compared with tasks that share their cores. They now must save twice their transfer time.
- In the second night one slow writer also ran a merge, and its last copies ended 7 s after the result. Its backlog now weighs four times as much against such a task.
- Reading evicted blocks for their copies refilled the page cache, for 2 CPU-s per machine. They are now evicted again, and large workers keep two credits of 1 MiB in transit.

3. The whole production night on 160 machines. Its prefix merge and its download are five times as long as in the fifth, on as many machines, and its driver has five times the messages. Which steps decide it,
   and what do the three faults of the target cost? Fewer machines have no room for the input.

| b0ca2f27, seed 4471, three nights on one cluster | Seconds | CPU-s | Median machine has loaded after | The slowest |
|---|---|---|---|---|
| First | 79.2 | 9,400 | 11.1 s | 47, 43, 41, 38, 26 s |
| Second | 77.8 | 8,300 | 9.1 s | 49, 42, 19 s |
| The leader is killed at 36 s and the driver's host at 40 s | 67.6 | 8,500 | 9.4 s | 36, 26, 26, 20 s |

All digests were equal. The client's files exceeded the size that I could fetch, and I noticed that only after the machines were gone, so the forest's file was not compared with the separate solver's in these runs.
The rack stopped only after publication. My start script also waited six minutes for workers that were up but `DEGRADED`.

**Two to four machines decided each night.** They lost over half of their time to other tenants, and their transfer probes were slow enough to mark their links as degraded. A degraded worker stores no block,
so each wrote its load through that link, at 30 to 60 MB/s. Its tasks took 10 to 20 s, against 2 s while the same machine was not marked. The bytes must cross the link in any case, but only before acceptance.
Such a worker now stores its own load, unless its disk is at fault. Writers also pause their copies during every scan of the input, whose slowest task took three to seven times the median.

The 30 s after the load were: first scan 1.6 to 3.5, prefix merge 12 to 14, two extensions 7.5, digest 1.2 and download 5.5. The successor driver started 2.5 s after the kill, and adopted the running merges.

4. The fifth again. Direct I/O, the packed sort and the forest's extension rounds were developed on one disk with a warm cache. What do they gain on these disks?

| Two nights on one cluster | Seconds | CPU-s | Forest loaded after | Result waits for copies |
|---|---|---|---|---|
| 3a621cad | 25.1, 30.5 | 1,193, 1,145 | 12, 11 s | 1.3, 8.2 s |
| b0ca2f27, which has the packed sort and the extensions, but no direct I/O | 34.3, 26.4 | 1,344, 1,239 | 19, 13 s | 4.0, 3.3 s |

CPU time has fallen by a third since aff44f7a, on other machines. The median machine loads in 5 to 6 s. What remains is the slowest machine, which loads for 11 s and then sends its 1.3 GB at 60 to 90 MB/s.
It is idle for 40% of that time and waits for its host for 30%, so I suspect the latency of wake-ups, but I could not tell the tunnel's from ours.

5. The production night again, alternating with release 3.0.0 three times, and with the three faults. Does a slow link still decide it?

| In this order, on one cluster | Seconds | CPU-s | Stolen CPU-s | Sent; written, GiB | Forest accepted after |
|---|---|---|---|---|---|
| 6a10fcb4 | 45.2 | 6,610 | 880 | 279; 424 | 41.6 s |
| Release 3.0.0 | 61.7 | 9,370 | 1,340 | 362; 544 | 50.2 s |
| 6a10fcb4 | 33.3 | 6,250 | 700 | 276; 424 | 27.5 s |
| Release 3.0.0 | 41.7 | 8,590 | 920 | 335; 544 | 27.3 s |
| 6a10fcb4 | 31.8 | 6,220 | 520 | 282; 426 | 19.5 s |
| Its second night, with the three faults | 31.7 | 5,720 | 580 | 274; 425 | 26.4 s |
| Release 3.0.0 | 42.1 | 8,600 | 920 | 345; 546 | 27.9 s |

**The median meets the 35 s, but the gain is only 1.25 to 1.37x.** That target was half of the release's 70 to 82 s, and on these machines the release itself took 42 s. They lost a quarter as much time to
other tenants as those of the third run. So this run does not answer the question: I did not see a worker with a slow link, and only the simulation has tested that change.

In the night with faults, the successor started 0.8 s after the kill, and adopted 4,010 tasks and the running merges. The rack stopped too late to cost a scan. Killing the driver's host moved acceptance from about 20 to 26 s, which the merge hid.

## What remains

| Step | Seconds in the best night | Lower bound, derived | Next attempt |
|---|---|---|---|
| Submit, list, count | 3 | About 1 | A job's urgency is set only when its load starts, which is probably why its count tasks were queued for 0.8 s |
| Load | 9 | 5, which the median machine takes | Only less CPU time per row helps a slow machine with the only copy of its parts |
| First scan | 2 to 3.5 | 0.8, the mean task | Start a machine's scan when its own load ends |
| Prefix merge | 10 | 7.5 for the highest range on 3 cores ([msf-ascending-joins](msf-ascending-joins.md)) | |
| Extension | 2 | 1 | |
| Digest and download | 5 | 3, for the client's disk | The prefix's rows are final 4 s before publication, but may not be visible then |

A machine uses 39 CPU-s. In the fifth's profile the copies take 13, half of that in the tunnel. Sending the input's second replica is a promise, so 5,500 CPU-s need a cheaper parser or sort.

The runs on 1,000 workers were not made, because the ratios of the 200-worker night still miss their local targets ([message-counts](message-counts.md)).
