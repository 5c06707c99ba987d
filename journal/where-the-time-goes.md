# Where the time goes

## Questions that one machine cannot answer

1. In the production night, how long is each phase's tail, and what do the machines do until then? The input of 803 GB needs the disks of 160 machines.
2. The rebuilt engine has never run on 1,000 workers. What decides the 46 GB night there? One machine has neither the memory nor the cores for them, so this uses 125 of the same machines.

## Method

The design has 2,000 machines of 64 GB. At most 500 machines could be borrowed, so each table names its size. The machines are virtual, and send through a tunnel that runs on their own cores.

`bench/fleet monitor` samples each machine's CPU states, and its threads' CPU time by name, four times a second. Workers log each attempt. `bench/fleet-timeline` joins both.
A phase's row has the seconds at which 50%, 90% and all of the machines with a task in it had finished, and divides the core time of **all** machines from its start to the 90%, other jobs included.
"Sending" has the transfer threads, the kernel and the tunnel. "Stolen" went to other tenants. An idle core is "blocked" if a running task of its machine waits for a peer or the driver, and otherwise waits at a barrier with "no task".
The monitor takes 2% of the cores, which count as "other", as do control threads and compilers.

**The limit** of the production night on 160 machines of 3 cores is about 12 s, derived for equal machines and perfect overlap:

| Resource | Per machine | Rate | Seconds |
|---|---|---|---|
| Reading the source | 5.0 GB | 1 GB/s | 5 |
| Two fsynced replicas, at 7 bytes per record | 2.9 GB | 315 MB/s | **9** |
| Sending one of them | 1.45 GB | 315 MB/s | 4.6 |
| CPU: 30 ns per record in prototypes, and 6 ns per byte in the tunnel | 15 core-s | 3 cores | 5 |
| Then one client writes the forest | 3 GB | 1 GB/s | **3** |

The same count gives about 2 s for the 46 GB night on 125 machines: 0.9 s of disk, 40 round trips of 3 ms, and the download.

## First table: commit da3cd68f

**The production night took 69.0 and 55.4 s on 160 machines, 5.8 and 4.6 times the limit.** The forest had the separate solver's SHA-256. These are the phases of that job in the second night.

| Phase | Start | 50% | 90% | Last | Task: median; slowest 1% | Computing | Sending | Disk | Other | Stolen | Blocked | No task | Why the last was last |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| List and count | 0 | 1.7 | 2.0 | 2.1 | 0.17; 0.54 | 24% | 26% | 3% | 7% | 14% | 24% | 2% | Queued 0.9 s behind other jobs |
| Load | 2.0 | 7.0 | 9.4 | **20.8** | 0.65; 2.99 | 49% | 22% | 3% | 4% | 10% | 4% | 8% | A slower machine: 60% stolen, with the only copy of its parts |
| Prefix scan | 21.4 | 22.2 | 23.1 | 25.6 | 0.68; 3.15 | 14% | 20% | 1% | 14% | 11% | 10% | 31% | The same machine, whose blocks had no second replica yet |
| Prefix merge, 8 machines | 25.6 | 36.2 | 38.5 | **38.5** | 10.6; 12.9 | 2% | 8% | 0% | 5% | 8% | 1% | 76% | More work: the highest weight range |
| Extension scan | 38.8 | 39.4 | 39.9 | 42.1 | 0.47; 2.10 | 26% | 5% | 1% | 2% | 6% | 17% | 42% | The same slow machine |
| Two small merges | 42.1 | 43.0 | 43.2 | 43.2 | 0.24-0.46; 0.70 | 0-3% | 6% | 0% | 2% | 7% | 0% | 84% | Barriers |
| Digest, 5 machines | 43.2 | 43.9 | 44.6 | 44.6 | 0.72; 1.44 | 1% | 4% | 0% | 1% | 5% | 0% | 89% | Three segments on one machine |
| Wait for the input's second replica | 44.6 | | | **49.6** | | 0% | 3% | 0% | 1% | 5% | 0% | 90% | The same machine sent at 70 MB/s from 21 s on. The median one had finished at about 16 s |
| Download | 49.6 | | | **55.4** | | 0% | 4% | 2% | 2% | 5% | 0% | 87% | One client |
| Whole night, 7,230 CPU-s | | | | | | 9% | 14% | 1% | 3% | 8% | 2% | 61% | |

In this run the monitor counted the helper threads of scans and merges as "other". The first night's last loader had a disk that read 110 MB/s, and finished at 35.7 s against a 90% of 13.4 s.

So the machines mostly wait. **One machine costs 21 s:** 11 in the load, 5 in two scans and 5 for its replicas. It was never idle for a reason of ours: it used the one core that it got, and nobody else had its parts.
The steps on few machines, the merge, the digest and the download, take another 21 s. Those can be changed.

**The 46 GB night took 43.3, 33.0 and 31.9 s on 1,000 workers of 256 MiB, 16 times the limit at best,** and no less than release 3.0.0's 33 to 47 s. All local measurements had promised a gain. These are the largest job's phases in the third night.

| Phase | Start | 50% | 90% | Last | Task: median; slowest 1% | Computing | Sending | Disk | Other | Stolen | Blocked | No task | Why the last was last |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| List | 0 | | | **4.7** | | 13% | 6% | 0% | 10% | 9% | 1% | 61% | One lister and the drivers handle 40,000 answers |
| Compare the copies of parts | 4.7 | 5.0 | 5.3 | **8.6** | 0.17; 1.63 | 15% | 8% | 1% | 19% | 12% | 13% | 31% | A slower machine, which the load need not wait for |
| Inspect and count | 9.0 | 9.8 | 10.0 | 10.4 | 0.03; 0.43 | 11% | 22% | 1% | 20% | 12% | 34% | 0% | A slower machine |
| Load | 10.4 | **18.5** | 18.8 | 19.2 | 4.05; 8.32 | 11% | 16% | 1% | 18% | 11% | **40%** | 3% | All wait for grants from a driver that uses a whole core |
| Prefix scan and two merges | 19.7 | | | 25.1 | 0.2-2.1; 2.2 | 10-14% | 12-17% | 0% | 16-23% | 11% | 14-22% | 16-34% | Each merge connects to 960 workers |
| Filter scan | 25.3 | 27.2 | 28.4 | 28.9 | 1.44; 2.76 | 10% | 12% | 0% | 13% | 10% | 12% | 42% | Remote reads |
| Two merges, digest, download | 29.0 | | | 31.9 | 0.40; 1.04 | 1% | 8% | 1% | 7% | 10% | 0% | 73% | Barriers |
| Whole night, 4,700 CPU-s | | | | | | 10% | 12% | 1% | 16% | 11% | 19% | 31% | |

A night opened about 63,000 connections, against 116,000 in 3.0.0. In the first night two sparse forests of 2M and 4M edges ended last, because their merges wait for a round trip per few kilobytes.
Here the machines wait for each other, so the coordination must change.

### The load's cap

A load's cap follows the records that are proven to exist. The count stage proved 27M of 1B, so each task filled its machine's share after a third of its split, and asked for a grant. The driver handled 2,700 requests, 2,500 copy reports and 1,500 copies of its own.
At 200 workers the same 128 count tasks had sufficed. On a large cluster the count now covers as many whole splits as prove a share of 3.75 tasks per machine. That replaces the rule that counted a split whole only if it filled a third of the final share.

| Simulated load of 1B rows on 1,000 workers | Count tasks | Grant requests | Copy reports | Copies that the driver ordered | Blocks |
|---|---|---|---|---|---|
| Before | 128 | 1,339 | 1,333 | 669 | 2,634 |
| After | 375 | 0 | 373 | 0 | 1,000 |

It parses 37% of such an input twice, which is about 10 CPU-s for that job. Raising the cap from progress reports would avoid that, but a task fills its first share in 30 ms, and would still wait for the driver.

### Questions for the second run

3. Does the larger count end the load's waiting? And a task that merges 30,000 edges takes 3 to 10 s, far more than its simulated round trips explain. What does it wait for? A temporary patch times each wait. The set-up is the same 1,000 workers.

**On quieter machines the nights took 28.7 and 20.5 s.** The load of the largest job took 2.9 s to its 90%, from 8.4, and 10% of the cores were blocked, from 40%.

Tasks of over 0.25 s ran for 4,990 s in all. They computed for 540, waited for peers or the driver for 600, and **waited in the kernel's run queue for 2,840**. The cluster is 40% idle on average, but a stage starts on all eight workers of a machine at once,
and each brings its compilers, which took 12% of all cores in that second night. Long tasks have a lower CPU priority than those. So a round trip took 10 to 20 ms instead of 3, and the small jobs' merges make hundreds.

I did not lower the compilers' priority, because the kernels are three times slower in C1 code ([night-cold-code](night-cold-code.md)). The tasks of narrow stages now keep the normal priority.

### Small jobs under the cap's floor

Sequential round trips after the load, for the night's own inputs on 1,000 simulated workers at fraction 0.02. Each column adds to the one before it, and the digests are equal.

| Job | Before | A merge reads its runs in turn | Also while it skips edges | Writers connect ahead; a closed reader's window goes to later ones | Not kept: the writer borrows a sixth of that window; half |
|---|---|---|---|---|---|
| Star, 30,000 edges | 307 | 300 | 217 | 203 | 200; 196 |
| Path, 200,000 | 780 | 777 | 541 | 416 | 404; 404 |
| Cities, 500,000 | 289 | 303 | 139 | 130 | 137; 140 |
| Cities with a hub, 100,000 | 328 | 319 | 310 | 251 | 251; 240 |
| Matching of a path, 150,000 | 504 | 498 | 507 | 453 | 439; 579 |

My first guess was that a run's second page stalled the merge. A trace showed something else: a range's slices start up to one quantile early, and the merge discarded those edges one run at a time, with nine round trips each for 100 runs.

What remains is the floor itself. A machine may hold 4,096 records, so a task that must see 200,000 needs at least 50 round trips to read them, and a merge divides that window among its runs. Only plans without such a task could reach 40.

### Questions for the third run

4. What do the shorter listing, the overlapped comparison and the narrow stages' priority gain on 1,000 workers? Nothing has failed there yet: what do a lost leader, driver host and rack cost, with relays?
5. Did the prefix merge of the production night fall as on one machine, and does the client's disk or its CPU limit the download?

| 1,000 workers, two clusters on the same machines | First night | Second | Its slowest small forests end after |
|---|---|---|---|
| Listing through the relays, overlapped comparison, shorter merges | 28.4 | 23.7 | 22.5, 20.1 s |
| Also the normal priority for narrow stages | **43.1** | 20.0 | 14.3 s |

The priority takes the small jobs off the critical path. The 43 s had another cause: two slow workers had not compared their copies when the load ended, so both large jobs discarded it and loaded again.
A third night took 28.8 s while the leader, the largest job's driver with the other seven workers of its machine, and a rack of 48 workers failed at 4, 6 and 10 s. The successor spent 6.7 s on its listing. All digests were equal.

The production night took 33.1 s and 6,070 CPU-s on these quieter machines. The digest no longer shows, and the download took 3.3 s at 1.2 GB/s with 5.6 of the client's 8 cores busy.
The six ranges of the merge took 9.3 s in the median, as predicted, but the slowest still ended after 13.7.

### Questions for the largest cluster

6. Eight workers on three cores distort every latency. What does the 46 GB night take with a core for each worker, healthy, with faults, and with five nights at once?
7. Does the production night gain from more machines, and what breaks there?

A cluster of 1,000 machines was refused: 500 were the most on offer. So 496 machines of 2 cores run two small workers each, or one large one.

| Commit 29d67ff1 on 496 machines, one run each | Seconds | What decided it |
|---|---|---|
| 46 GB on 992 workers: three nights | 18.8, 14.0, 17.8 | In the second, the loads ended at 4.1 s and the rounds at 11.1. The matching's single reducer took 2.9 s to connect to 841 mappers, and the download another 2.9 s. The cores computed for 6% of the time, and had no task for 60% |
| Five such nights at once | 41.7 to 46.2 | All 200 jobs had the usual digests, but **one worker ran out of heap** and exited |
| A driver's machine fails at 5.5 s, a rack of 25 from 7.3 s, and the leader at 9 s | 26.6 | The successor spent 5.6 s on its listing while the rack and the leader failed |
| The production night on 496 workers of 6 GiB | 48.3 | The load's 90% came at 9.8 s, no earlier than on 160 machines, while its copies were being sent. The six ranges of the merge took 17 s in the median and up to 20 on 2 cores each, while 87% of all cores had no task |

That worker hosted the driver of a forest of 200,000 edges, and its tasks had been slow for 8 s before. I have no heap dump and do not know what filled its 40 MiB; other workers had up to 884 connections. It is a known issue.
No surviving worker of 256 MiB exceeded 228. Above 256 machines the virtual network delays the first packet to a peer, which may be part of the reducer's and the download's times.

### Questions for the final run

8. What do both nights take on the final code, alternating with release 3.0.0 on the same machines, healthy and with faults? Single runs on different clusters differ by more than most changes gain.

## Table at commit 33f7eb73

The production night took 37.0, 37.5 and 33.0 s on 160 machines, **2.8 to 3.1 times the limit**, against 58.7, 47.7 and 55.3 s for release 3.0.0. With faults it took 56.2, 51.3 and 49.7 s, against 80.2, 89.9 and 90.0.
[Benchmarks](../docs/benchmarks.md) has the set-up. I deleted the coordinators' records of the leader's kills before fetching them; the same script killed it in both earlier runs. These are the phases of the first healthy night.

| Phase | Start | 50% | 90% | Last | Task: median; slowest 1% | Computing | Sending | Disk | Other | Stolen | Blocked | No task | Why the last was last |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| List and count | 0 | 1.4 | 1.5 | 1.6 | 0.14; 0.35 | 23% | 17% | 2% | 18% | 8% | 20% | 13% | No tail |
| Load | 1.6 | 6.9 | 11.2 | **15.2** | 0.65; 2.67 | 39% | 27% | 2% | 7% | 7% | 7% | 10% | A slower machine: busy throughout, at 2.05 s per task, with the only copy of its parts |
| Prefix scan | 16.3 | 17.1 | 17.8 | 19.4 | 0.79; 2.43 | 22% | 27% | 2% | 4% | 8% | 3% | 34% | More work: it ran a second task |
| Prefix merge, 6 machines | 19.4 | 29.5 | 30.0 | **30.0** | 9.8; 10.5 | 7% | 12% | 0% | 3% | 6% | 2% | 72% | No tail; each of the six joins up to 375M edges |
| Extension scan | 30.2 | 31.1 | 31.5 | 32.2 | 0.71; 1.65 | 27% | 5% | 1% | 5% | 5% | 21% | 36% | A slower machine: 58% stolen |
| Two small merges; the digest overlaps | 32.2 | 33.2 | 33.4 | 33.4 | 0.26-0.45; 0.70 | 1-2% | 4% | 0% | 1% | 3% | 0% | 90% | Barriers |
| Download | 33.6 | | | **37.0** | | 0% | 4% | 3% | 2% | 3% | 0% | 88% | One client |
| Whole night, 7,070 CPU-s | | | | | | 15% | 20% | 1% | 4% | 6% | 4% | 49% | |

In the third night with faults the load's 90% came at 7.7 s and its end at 21.4, with the killed driver's host and the rack behind it. The first scan's 90% came at 23.2 s and its end at 33.0, after the rack had returned with the only copies of its blocks.

The 46 GB night took 27.9, 22.0 and 18.1 s on 1,000 workers, **9 times the limit at best.** Release 3.0.0 took 37.3, 31.7 and 24.7 s on the same machines. These are the largest job's phases in the third night.

| Phase | Start | 50% | 90% | Last | Task: median; slowest 1% | Computing | Sending | Disk | Other | Stolen | Blocked | No task | Why the last was last |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| List, inspect and count | 0 | 2.7 | 3.1 | 3.2 | 0.07; 0.54 | 21% | 20% | 1% | 28% | 4% | 25% | 1% | A busy machine |
| Load; the comparison overlaps | 3.2 | 4.6 | 5.4 | **7.5** | 0.48; 2.01 | 22% | 28% | 1% | 26% | 6% | 16% | 0% | One task on a machine that other jobs kept busy |
| Prefix scan and two merges | 7.9 | | | 11.3 | 0.1-1.0; 1.7 | 11-19% | 14-20% | 0% | 24-32% | 4% | 11-17% | 7-33% | Cold code |
| Filter scan | 11.6 | 13.4 | 14.6 | **15.3** | 1.28; 2.62 | 20% | 20% | 0% | 27% | 4% | 15% | 14% | Six tasks and their compilers on three cores |
| Two merges, digest, download | 15.3 | | | 18.1 | 0.34; 0.61 | 3-5% | 4-11% | 0% | 10-13% | 2% | 3-6% | 66-76% | Barriers, and a small forest that ended at 17.0 |
| Whole night, 3,730 CPU-s | | | | | | 16% | 17% | 0% | 22% | 4% | 14% | 27% | |

### What stood in the way

The aim of twice the limit is missed in both nights.

| Obstacle | Measurement | What would remove it |
|---|---|---|
| The forest's prefix merge | 10 s with 72% of all cores idle, and 20 s on machines of 2 cores. One machine must join 3n edges, which takes 8.2 s ([msf-pruned-reads](msf-pruned-reads.md)) | Machines with more cores, or more than 6 rounds |
| The slowest machine has the only copy of its parts | The load's 50% is at 6.9 s and its end at 15.2. Its copies then take until 29 to 31 s, so a faster merge would only wait for the acceptance | A source with two copies, or S3. Neither was timed at this size |
| One client downloads 3 GB | 3.4 s | S3 output, which the workers write in parallel |
| A rack that fails before the acceptance | The scan waits 10 s for its return | The same second copy of the source |
| 1,000 JVMs on 375 cores | 3,730 CPU-s are 10 s of those cores. Only 30% of them compute; compilers take 20%, and control threads with the monitor another 20% | Kernels that are fast without C2, or fewer and larger workers: 125 of 6 GiB took 11.5 s in release 3.0.0 |
| A reducer connects to every mapper | 2.9 s for 841 connections, against 0.9 s when they exist | Collectors per relay group, which the cap would charge twice |
| The cap's floor | 130 to 450 round trips for jobs of under 1M edges | Plans in which no task reads the whole input |

## Table at commits 68e01432 and 3742da7a

[night-tail](night-tail.md) has the questions, the changes and what stands in the way now. These machines lost 6 to 12% of their time to other tenants, and the slowest over half.

The production night took 45.0, 43.3 and 59.1 s at 68e01432, **3.6 to 4.9 times the hardware's limit of 12 s.** Its CPU time, spread over the cores that were not stolen, and 3 s of download would give 20 s. These are the forest's phases in the second night.

| Phase | Start | 50% | 90% | Last | Task: median; slowest 1% | Computing | Sending | Disk | Other | Stolen | Blocked | No task | Why the last was last |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Count, after the listing | 0.9 | 1.5 | 1.7 | 1.8 | 0.23; 0.67 | 28% | 16% | 3% | 18% | 12% | 16% | 7% | No tail |
| Load | 1.8 | 7.9 | 10.7 | **15.5** | 0.86; 2.94 | 47% | 24% | 3% | 7% | 10% | 5% | 6% | A slower machine: 45% stolen, with the only copy of its parts |
| Prefix scan | 15.9 | 16.8 | 17.3 | 19.0 | 0.81; 2.16 | 27% | 16% | 1% | 3% | 10% | 4% | 39% | The same machine: 58% stolen |
| Prefix merge, 10 ranges | 19.2 | 28.1 | 28.4 | **28.5** | 8.89; 9.33 | 9% | 14% | 0% | 2% | 10% | 0% | 64% | No tail |
| Extension scan | 28.6 | 29.8 | 30.3 | 31.4 | 1.08; 2.27 | 21% | 6% | 1% | 5% | 7% | 29% | 32% | A slower machine: 67% stolen |
| Two small merges; the digest overlaps | 31.4 | 32.3 | 32.5 | 32.5 | 0.26-0.43; 0.62 | 1-2% | 4-7% | 0% | 1% | 4-7% | 0-1% | 81-89% | Barriers |
| Wait for the input's second replica | 32.5 | | | **40.2** | | 0% | 3% | 0% | 1% | 5% | 0% | 91% | Three slower machines sent 60 to 80 MB/s. The cluster had sent 88% of its bytes by 21.7 s |
| Download | 40.2 | | | **43.3** | | 0% | 4% | 3% | 2% | 5% | 0% | 86% | One client |
| Whole night, 7,410 CPU-s | | | | | | 15% | 17% | 2% | 3% | 9% | 3% | 51% | |

The last two phases have the shares of the nearest tenth of the night. In the first night with faults, the load's 50%, 90% and end came at 6.4, 8.1 and 16.5 s. The first scan's 90% came at 18.5 s and its end at 31.5, after the rack's return.

These are the largest job's phases in the third night of 46 GB on 1,000 workers, at 3742da7a. It took 22.9 s, **11 times the limit of 2 s.**

| Phase | Start | 50% | 90% | Last | Task: median; slowest 1% | Computing | Sending | Disk | Other | Stolen | Blocked | No task | Why the last was last |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Count, after the listing | **3.1** | 4.0 | 4.6 | 4.7 | 0.46; 1.33 | 23% | 25% | 1% | 24% | 11% | 11% | 3% | A slower machine: 26% stolen |
| Load | 4.7 | 6.3 | 7.8 | **12.9** | 1.14; 3.80 | 20% | 21% | 1% | 26% | 11% | 12% | 11% | A slower machine, whose three tasks took 6.6 s each beside its compilers and transfers |
| Prefix scan and its first merge | 13.6 | | | 15.2 | 0.18-0.25; 0.71 | 5-26% | 11-12% | 0% | 15-28% | 10-12% | 2-9% | 14-53% | Cold code |
| Prefix merge, 4 tasks | 15.2 | 16.5 | 17.3 | 17.3 | 1.49; 2.08 | 3% | 6% | 0% | 10% | 10% | 3% | 68% | More work: one machine ran two |
| Filter scan | 17.5 | 19.2 | 19.9 | **20.4** | 1.24; 2.42 | 13% | 12% | 0% | 17% | 11% | 19% | 27% | More work: five tasks on one machine |
| Two merges, digest, download | 20.4 | | | 22.9 | 0.18-0.33; 0.49 | 1-2% | 12-15% | 0% | 6-8% | 12-14% | 0-1% | 59-69% | Barriers |
| Whole night, 3,940 CPU-s | | | | | | 14% | 12% | 0% | 18% | 11% | 9% | 35% | |
