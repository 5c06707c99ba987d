# The messages of a night on 200 workers

## Problem

After [the engine's rebuild](engine.md), a warm `fleet` night of 3 GB on 200 workers still sent 147,000 to 162,000 messages, against a target of 70,000.
The counters by request type explained only half of them, because a stream's further credits have no type.

## Method

- **Real night:** 200 workers in 10 JVMs on 7 cores, TLS, fraction 0.1, shared paths, scale 0.07. A temporary patch logged each stream, block, copy and deletion.
- **Simulated night:** its 37 smaller jobs at once on 200 real nodes in virtual time, from `worker://` parts. Nothing is overloaded there, so the counts repeat exactly.

Every run compared the digests of all results with those of the first commit.

## What the log showed

I had expected opens and closes of blocks to dominate, and had planned to send small blocks in one message. That would break the cap, since a holder must reserve records before they arrive. The largest terms were others:

| Term in a night of 186,000 | Messages |
|---|---|
| Credits of the merges of seven small sparse graphs, with about 2 KB each | 43,000 |
| Third replicas of the input, 840 MB, on workers that had no task but whose cores were all in use | 8,000 |
| Deletions on the targets of cancelled attempts, most of which the attempt had never used | 7,000 |
| Polls of late workers by every job that had a block on them | 5,400 |

A merge of r runs through a window of W records sends at least 2 N r / W messages, and both r and 1 / W grow as the fraction shrinks. So this term grows with the square of the cluster.

## Changes

| Change | Simulated night |
|---|---|
| Before | 70,800 |
| A small window frees each page at once and refills at two thirds; readers get the bytes for borrowed records; tasks borrow all but a quarter block; round blocks take the capacity that the plan leaves | 57,400 |
| Input blocks of up to a whole share; a count stage from 1.25 times the inspection's cap; the forest's cost model charges each weight range for its small pages | 44,600 |

The parts of a row were not measured apart. The real night fell from 162,000 to 100,000 with these and with the changes that only overload shows: no third replicas while most workers are busy,
no deletion on targets above an attempt's last block id, and no poll of an idle holder in its first second of lateness.

An input block of a whole share needs an empty machine for each copy. It is therefore used only if 3.75 times the load's tasks and full blocks fit the cluster; otherwise a block takes what an average machine has left.

## Second step: CPU and duplicates

A profile at 100,000 messages showed that messages were no longer the largest cost.

| Finding | Change |
|---|---|
| Drivers took 15 of 160 CPU-s, mostly in passes that found nothing to do | Idle ticks back off to 250 ms, and a full pass runs at most every 25 ms |
| Heartbeats took 12 CPU-s, because 200 workers shared 7 cores | The interval grows by 5 ms per worker of one host, from 20 workers on. This affects only local clusters |
| Half of the bytes of a large load were duplicates, started whenever a worker was late | A worker may be late for half of an attempt's run time |
| A remote `worker://` part took about 20 requests | It is one stream of two messages. Simulated night: 49,200 to 38,100 |
| A split that fills most of a share fitted only under the final cap, so half of a large input was written and read remotely | Such a split is counted to its end, and its task prefers an empty machine |
| The first drivers of a batch saw at most two active jobs, and each took the whole cluster | The leader counts the jobs again after a submission |
| A load task opened new connections to the holders that its count task had just read | It prefers the worker of that task |

The stale job count made the real night noisy, and it affected the simulated figures above, except 38,100.

## Results

One run each, on 7 cores that other work shared, with the logging patch. All digests equal those of the first commit; the reference checker was not run.

| Third night, 200 workers in 10 JVMs | Before | After | Target |
|---|---|---|---|
| Messages, shared paths | 161,800 | 60,500 | 70,000 |
| CPU seconds of the workers | 160 | 98 | 110 |
| Block files | 8,251 | 3,541 | |
| Bytes sent | 5.0 GB | 1.8 GB | |
| Messages of the first night | 301,000 | 80,700 | |
| Messages, `worker://` parts | not measured | 98,700 | 100,000 |

A later run without the patch sent 100,300, 61,600, 59,600 and 58,200 messages in four nights, in 263, 119, 91 and 93 CPU-s. Its first night replaced 19 drivers.

For `worker://` parts, a patch gave each worker one file of the shared directory. That night took 159 CPU-s, and sent 3.9 GB.
400 workers, whose messages pass through relays, returned the same digests with 159,000 messages and 216 CPU-s. They overloaded the cores, so 22 of 120 drivers were replaced.
The simulated night on 1,000 workers fell from 172,000 to 105,500 messages.

| Round trips of 1M edges on 200 simulated workers | Before | After | Target |
|---|---|---|---|
| Forest, one part per worker | 80 | 28 to 34 | 40 |
| Matching of three rounds, one part per worker | 55 | 48 | 40 |
| Forest, 8 parts | 67 to 68 | 68 | 40 |
| Matching, 8 parts | 89 to 98 | 71 | 40 |

The forest's 80 came from combining small parts into shared tasks. With 8 parts, one forest spent 5 round trips on its listing, 8 on its load, 20 on its map stage, 14 on its reduce stage and 13 on its publication.
Most of a task's round trips are sequential remote reads and writes, and each new connection adds two.

With one JVM per worker, 200 workers on 16 cores took 88 and 37 s, against 111 and 49 s before the second step was complete. That is about 6.2 and 2.8 times the nights of 16 workers at that earlier commit, and the targets are 5 and 2.5. A third of that CPU is compilation.

## What remains

| Threads, in the `worker://` night of 159 CPU-s | CPU-s |
|---|---|
| Tasks: k-means search 8, parsing 7, block reads 4, block writes 3 | 40 |
| Drivers | 11 |
| Input calls, mostly 8,000 listings in interpreted code, which the patch inflates | 19 |
| Block reads 8, copies 5, bulk transport 5, replication 4, fsyncs 4 | 26 |
| Control transport 12, stage messages 5 | 17 |
| TLS handshakes of 3,800 connections, about 4 ms each with their set-up | 8 |
| Compilers 10, garbage collection 4 | 14 |
| Heartbeats, probes and other threads | 24 |

Of its messages, 10,700 reads and their credits are about 40,000, stage messages 10,600, heartbeats and probes about 15,000, and listings about 5,000.
Jobs with fewer tasks than writers read their input remotely in each round: 730 MB for the large forest, and 400 MB for the large k-means.
At a fraction of 0.02, the two-level merges of sparse forests, the rescans of k-means and new connections lead.

## Options not taken

- **Collectors for small map outputs** add a hop, and a second charge under the cap.
- **One request for all ranges on a holder:** under a tight cap a reader's runs lie on different holders.
- **Segment files:** the fsync threads take 3 to 4 CPU-s.
- **One-way copy reports** would save about 900 messages.
- **Readers near their holders** gained nothing in a first night.
- **Matching tasks of one buffer each** lost the borrowed records, and sent more than tasks of two.
- **One block size for all rounds** reduced the capacity for running ahead, and so added deletions. Each round now computes its own.
