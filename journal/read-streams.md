# Read streams, and readers that wait

It builds the reads of [engine-streams](engine-streams.md) on the [multiplexed transport](multiplexed-transport.md), and the waiting readers of [engine-recovery](engine-recovery.md).

## Problem

A reader used a thread and a blocking call for each page range, and divided its window into equal slots, which slices of unequal sizes left partly empty. A reducer failed when any of its sources died,
so that with a kill every 2 s a forest took 3 times as long, or committed nothing in 84 s.

## Reads

| Choice | Reason |
|---|---|
| One stream per slice, not per holder as designed | A credit for a holder's later slice could take the window that the present slice needs. On 200 workers a window rarely has two slices of one holder, and the loop joins their frames anyway |
| A credit has the size of its records | Slices of any size fill the window. The sizes of pages and records are learned from the answers |
| The holder answers every credit, with no pages if the first does not fit | The reader needs no second kind of message, and learns the size of that page |
| Everything runs on the consumer's thread | The loop only copies. No lock is shared with fetching threads |
| The holder sends through 256 KiB buffers, or 16 KiB if all 8 are taken | Readers that have stopped may hold them all |
| A copy has one credit of 512 KiB | Two halves doubled its messages, and other copies use the link meanwhile |

- **A merge waited for its runs in turn.** With one credit per run, a trace showed six round trips for one refill of ten runs. Readers of a merge now keep two credits. That took the reduce task of the job below from about 21 round trips to 18, where I had expected half.
- **Halving every small window** made the map tasks slower, 15 round trips instead of 12.
- **A generous credit for every slice that may begin within a page** let a few small runs take the whole window. The overhang is now computed from the size of pages.
- **A credit could be smaller than a required page** whose records were wider than estimated, and a local read then repeated forever. The random reader test had only pages of equal width. `ReadWindowTest` now checks the window's invariants with random pages.

## Round trips

`RoundTripSimulationTest` runs real nodes with one-way delays of 1 and 11 ms, and divides the added time. It has no TLS, HTTP or Raft, which would add to it.
The job has 1M edges in 8 `worker://` parts, on 200 workers at fraction 0.1. Each cell has a cluster's first three jobs.

| State | Forest | Matching |
|---|---|---|
| Release 3.0.0, by another method | 145 to 185 | 175 |
| Read streams, stage messages and grants | 123, 91, 82 | |
| Before and after two credits for merges, with computed overhangs | 112, 87, 92 and 110, 85, 86 | 133, 107, 107 and 137, 115, 105 |
| Also write streams and larger input blocks | 84, 67, 68 | 117, 89, 98 |

**The target of 40 is missed.** A trace of a forest with 76 had 27 until the end of loading, 20 in the map stage, 20 in the reduce stage and 10 for publishing.
About 14 of them are plaintext handshakes on the critical path, because each job uses other machines. The map tasks read 100,000 records each through windows of 41,000, and the one reducer merges through 62,000.
Fewer round trips need fixed neighbors for tasks, or more tasks per stage.

On `night-cost 200 --processes 10`, a later night opens 13,000 read streams, copies included. Release 3.0.0 made 37,400 remote reads, in an earlier run with `worker://` parts.

## Readers that wait

A reader without a readable replica reports the run and the failures of that block. `WaitingReaders` applies them once, reruns the producer, and answers when the run is available. It also reruns the task's other lost inputs,
although the reader may have consumed them, because the driver cannot know that and a merge would otherwise wait for them one after another. A reader that fails at the same record after two answers is itself cut off, and its attempt fails as before.

The driver still counts a waiting reader's cores and buffered records. If only waiting readers are left and a rerun finds no room for 200 ms, it cancels the youngest.
`WaitingReaderSimulationTest` kills a source of four running reducers. None of them starts again, or one if they occupy every core. Both cases fail without the waits.

`reproduce_churn_livelock.py` kills one of 12 workers every 2 s during a forest of 60M edges, here on 11 cores that builds also used.

| Run | Seconds without faults | Slowdown | Kills |
|---|---|---|---|
| 1 | 14.8 | 1.5 | 10 |
| 2, a later commit | 24.0 | 3.7 | 43 |
| 3, the same | 21.5 | 2.0 | 21 |

All three finished with the right digest, but **the target of 1.5 holds only in the first.** The run without faults is the cluster's first job, which flatters the ratio.
The script also kills reducers, and in the later runs the longest task took 9 to 10 s instead of 5.5. I suspect that lost reducers explain the rest, but did not count them.
A second replica of the shuffle would remove the waits, and shorter reduce tasks the losses.
