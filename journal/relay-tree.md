# The relay tree, and one listing per worker

Builds part C of [the engine's design](engine-stages.md). Simulated figures are counts, and real ones are from a machine with a load average of 70 to 110.

## Problem

Every job called every worker for its `worker://` parts, and a slow call became a task: 16,000 calls and 3,900 tasks in a night on 200 workers.
The dispatchers of release 3.0.0 ([dispatchers](dispatchers.md)) bounded a host's connections, but forwarded each call singly, which doubled the messages.

## The tree

| Option | Decision |
|---|---|
| Relays for every message to more than 64 workers, as designed | Built first. At 200 workers it added 250 `Scatter` and `Gather` messages to 2,900 stage messages in `RequestBudgetTest`, and a hop each way, to save connections that a host can afford |
| **No relays up to 256 workers.** Beyond, for a wide message or once a host has 256 direct peers | **Chosen.** The second rule is needed because a wide stage's later tasks start one at a time |
| A relay waits for all of its members, or for a tenth of the stage's age | Not built. It would need to know stages, and which report is a member's last |
| **Each report says how long a relay may hold it:** a twentieth of the attempt's run time, within 2 to 50 ms | **Chosen.** A relay has only a buffer per route, and joins the reports of different jobs |
| A shared part per stage, beside each worker's payload | Not built. An envelope has several recipients instead, which serves the listing. A broadcast's runs are still repeated per attempt |

Groups are consecutive cells with at least 32 **workers**. `Topology`'s groups have 32 machines, which can be 256 workers behind one relay.

**I had expected one-way messages to be enough to bound a host's connections.** With dispatchers deleted, the host of a job on 2,000 simulated workers had 1,988 peers:
copies that the driver orders, grants, copy reports, and a successor's inventories are still calls. Those now pass through the same relays as a `Forward`, which the transport
already served for broken paths, and the host has 324 peers. Such a call is repeated directly if its relay fails, is suspect, or has used half of the timeout.
It is not batched, so it costs four messages instead of two.

An overloaded origin suspects every relay in turn. If that excluded all four candidates of a group, it would connect to every member, so it takes the least recently suspected one.

## The listing

| Design | Built | Reason |
|---|---|---|
| The batch record names the lister | The first eligible worker of the view | No stored field, and single submissions are joined too. Drivers whose views differ only cause two passes |
| A driver sends its list of workers | The lister fetches a fresh view | 40 lists of 2,000 workers are 2.4 MB. It costs one round trip |
| Pages of bounded size | An answer has at most 2 KiB, and a worker's report 16 KiB. The worker keeps a larger listing for 10 s, and the driver fetches it within 512 KiB in flight | No reassembly, and large listings bypass the lister's heap |
| A "pending" answer for a hung mount | Finished answers leave after 100 ms, and the driver calls for the rest. A call waits for 1 s, and joins the running listing | No call has a long timeout, and no location is listed twice |

A query has an id from its driver, and a worker lists only after receiving it. So a repeated submission, or a successor, cannot see an older listing. An answer counts only from the
incarnation that the driver's view names, because `ListingEvidence` pairs it with that process's disk changes. Failures are retried as often and as long as a task's were.
A healthy worker cannot be skipped before it has had a direct call for 250 ms, or a dead relay would make its 31 members look late.

My first version let a driver list for itself while fewer than three jobs were active. The view's count is that of the leader's last check, so the first drivers of a batch saw 0 to 2,
and in `RequestBudgetTest` no driver used the lister. A fixed collection time of 10 ms then gave two passes for eight jobs. The lister now waits for a pause that grows with the burst, for at most 250 ms.

| Three `worker://` jobs in `RequestBudgetTest`, messages with replies | 16 workers | 64 | 200 |
|---|---|---|---|
| Release 3.0.0: calls, or tasks at four messages each | 192 | 384 | 1,200 |
| Through the lister | 43 | 205 | 414 |

The first row is derived from that test's counts of requests, and omits the slow calls that became tasks. The second row grows with the passes, not with the jobs.

The commit that added the lister, against its parent: `bench/night --workers 32 --scale 0.03 --parts 32 --worker-parts`, alternating, on 11 busy cores. One-way messages still had replies then, which are not counted.

| Night | First | Second | Third |
|---|---|---|---|
| Listing messages before | 4,170 | 3,570 | 2,650 |
| After | 5,140 | 940 | 850 |
| Makespan before, in seconds | 57 | 21 | 13 |
| After | 79 | 23 | 15 |

**The first night got worse, and no night got faster.** The times vary by about 25% on that machine, but the counts show a cause. In the cold night drivers gave up the lister, after 3 s or as soon as it
was late, and each listed for itself. They also called every late worker at once. Now the lister's timeout grows with the latency of its acknowledgement, it may be late for a second,
and a late worker is called only once the answers have stopped.

I then ran the same night on the later engine, alternating with a build in which every driver lists for itself. The lister saves three quarters or more of the listing's messages in three nights of four, and no measurable time at this size.

| Night | First | Second | Third | Fourth |
|---|---|---|---|---|
| Listing messages without the lister | 4,080 | 2,506 | 2,608 | 2,572 |
| With it | 673 | 930 | 452 | 411 |
| Makespan without, in seconds | 38.2 | 21.5 | 16.0 | 14.0 |
| With it | 33.6 | 22.1 | 16.9 | 12.3 |

## 2,000 and 10,000 workers

`ControlPlaneBenchmark`: one job of six rounds on 1B rows with a map task per worker, whose driver is stopped in the last stage. The driver, the leader, the relays, the lister and the
workers' reporter are the real classes; storage and tasks are models, and reads need no messages. Messages are those sent and received.

| | 2,000 workers | 10,000 workers |
|---|---|---|
| Tasks | 20,233 | 91,916 |
| First driver's host: messages, MB, peers | 22,655; 26; 324 | 17,502; 115; 568 |
| Its driver's retained heap | 20.9 MiB | 96.2 MiB |
| Successor's host | 8,345; 4; 318 | 60,422; 26; 574 |
| Busiest other worker | 1,299; 0.4; 35 | 2,422; 3.6; 70 |
| Leader | 17,582; 2.6; 2,000 | 73,397; 14; 10,000 |

The second level of relays is why the larger job's host has fewer messages. Three limits remain:

- A driver for 10,000 workers does not fit a worker of 256 MiB, whose heap is about 40 MiB. By that ratio it needs one of about 1 GiB, which I did not run.
  A class histogram at 2,000 workers shows no term to remove: byte arrays of arguments, runs and summaries take 3.4 MiB, tasks 1.9, their keys, resources and outputs 2.4, blocks and replicas 2.5, and collections about 5.
  That is about 1.1 KB per task at both sizes, and most tasks belong to committed rounds. Sharing equal resources and dropping used keys would save about 5% (derived), and was not done.
  A large saving needs the driver to forget committed rounds, and to replay their manifests when their output is lost.
- A successor makes one to three calls per worker, for its inventory and its output records. Those could be one-way messages of the tree.
- At 10,000 workers all six rounds had started after 3.5 simulated seconds, but the job ended 52 s after its driver was stopped. I did not find out how that divides between the leader's detection and the takeover.

## Not done

`MarkerPoll` still asks per job and worker, at most 32 at a time. It runs only for jobs that wait for input. `CopyComparison` and `AttachmentCheck` cost a task or call per job and holder.
