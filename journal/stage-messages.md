# One message per worker and stage, each way

Builds part K of [the engine's design](engine-stages.md), on [the relay tree](relay-tree.md).

## Problem

An attempt cost a call, a notification and their replies, and a worker with a queued attempt was polled ten times a second. A dispatcher doubled all of that.

## Who repeats a lost message

| Option | Decision |
|---|---|
| The worker repeats a report until the driver confirms it, as designed | The last attempt on each worker needs a confirmation of its own, which is a third message. Both sides need timers |
| **Only the driver repeats, and as a direct call** | **Chosen.** It knows when a report is due. The reply is a `StageReport`, so there is one code path |

The call keeps what the driver had learned from calls: that a worker is unreachable or overdue, and that its own lease is stale. So a faulty relay can delay a worker, but not condemn it.
A broken connection triggers the call at once.

Each `RunStage` names every attempt whose end the driver has not seen. That confirms all others, with no field or message for it. A report has each output once, and afterwards that
attempt's end without it. A driver that finds such an end has missed a report, and calls. A host whose drivers fall behind uses the same rule: it drops the outputs, which replaces `NotificationQueue`.

A report names the relays that it came through. When one of those becomes unhealthy, the driver sends a new `RunStage` on another route. Without that, a relay that dies during
a stage of 500 workers would hide 31 results until their next periodic report, up to 10 s later.

## What changed for scheduling

The driver no longer learns at once that an attempt is queued, but after 100 ms, and it is not told when the attempt starts. It assumes that the attempt is still queued, because a request
to dequeue it has no effect otherwise. That removed the polls.

`avoidsAWorkerThatWasSlowInAWideStage` then failed, with 6.5 attempts on the slow worker against a limit of 5. I suspected the later states. The trace showed background digests instead:
a worker that is avoided for being slow is the only idle one, and `findIdleWorkers` did not exclude it. It now does.

I first delivered a worker's messages to itself inside `RelayTree`. About fifteen simulated scenarios failed because their observers no longer saw the host's own attempts. The shortcut is now in the process's environment.

## Measurements

`RequestBudgetTest`, six jobs, messages with replies. The simulation of release 3.0.0 had no dispatchers, so it understates that release at 200 workers.

| | 16 workers | 64 | 200 |
|---|---|---|---|
| `UpdateAttempts` and `AttemptFinished`, after the listing had left the tasks | 3,634 | 4,902 | 5,200 |
| `RunStage` and `StageReport` | 2,088 | 2,658 | 2,687 |
| `DeleteBlocks` before small deletions were left to the job's end in every stage | 284 | 152 | 152 |
| After | 2 | 16 | 0 |

The end of a job costs no message of its own: a worker asks about the jobs that it holds in its heartbeat. A listing no longer leaves a lease on a worker, so only the workers that a job has used ask.

On 16 workers the commit with these messages changed no time. `bench/night --workers 16 --scale 0.1` took 27.0, 13.2, 10.3 and 9.5 s, and its parent, alternating, 25.0, 13.4, 9.9 and 10.2 s.
The second night had 529 `RunStage` and 893 `StageReport` in place of 865 `UpdateAttempts`, 511 `AttemptFinished` and their replies, and no longer its 1,654 `Batch` requests.

### The night on 200 workers

`night-cost 200 --processes 10`, shared paths, on 11 cores of a machine whose load average was 70 to 110. The nights took 21 to 39 s when warm, so every periodic count is two to four times
that of an idle machine. A temporary patch counted the cause of each message. The two builds also differ in other parts of the engine.

| Warm night | First version | With fewer polls, two nights |
|---|---|---|
| Attempts | 1,283 | 1,150; 1,377 |
| `RunStage` | 4,700 | 1,973; 2,133 |
| Of those, polls of late workers without an attempt | 2,800 | 598; 540 |
| One-way `StageReport` | 4,904 | 2,490; 2,772 |
| Calls after a missing report | 33 | 53; 6 |

**I had expected starts and confirmations to dominate.** It was the poll of a worker that the leader finds late: each of 40 drivers called it ten times a second although it answered,
and overload makes workers late. A late worker that has answered is now polled once a second, and that interval grows with the measured latency.

The last of those nights sent 190,000 messages, against a target of 70,000: **missed**. Its requests were:

| Kind | Requests |
|---|---|
| Reads: `OpenRead` | 19,800 |
| Writes and copies of 12,300 blocks: `OpenWrite`, `WritePages`, `StoreOutput`, `StoreBlock` | 19,200 |
| Periodic: `Heartbeat`, `Keepalive`, `Probe`, `FindLeader` | 20,200 |
| Stages: `RunStage`, `StageReport` | 4,900 |
| `DeleteBlocks` | 2,100 |
| `CopyReport`, `RequestGrant`, commits and the rest | 1,100 |

With their replies, the last three rows are about 12,000 messages. The rest of the total are the data, credits and replies of the first two rows, so the number of blocks that the cap forces decides the target.

Of the deletions, 1,360 were of the write targets of cancelled attempts and unconfirmed copies, 560 were small and could wait, and 150 had other causes. The first kind stays: it frees a holder's share,
which the driver no longer counts.

### Round trips

`JobCostBenchmark` runs 200 real nodes in virtual time, with a forest of 1M edges in one `worker://` part per worker. With a load task per part it took 34 sequential round trips from submission
to publication, and 2,300 requests. Combining small parts into 10 load tasks gave 1,650 requests, but 80 round trips, and 130 for a matching. At 758858bb, which loads these parts on their holders again, the forest takes **30** and the matching, with three rounds, **59**, against a target of 40.
The listing and its log entry take about 7 of them, each stage
takes one beside its task's own reads and writes, and a stage on workers without a connection takes two more.

## Not done

- Deletions and `CopyReport` are still calls of their own. A deletion follows a commit and rarely coincides with a stage's start, and the two together are 3% of the night's messages.
- A report is not held back for its attempt's copies.
