# The holder enforces the input-fraction cap

Part of [the engine's design](engine.md). [write-grants](write-grants.md) says what was built, and where that differs.

## Problem

The driver charges every record to a machine before it is written. That has three costs.

- Near the cap, which is where every small job on a large cluster is, a task asks for each block, and the driver orders each copy.
- The ledger dies with the driver. A successor must stop all attempts and count all disks before it can place anything, and cannot count a stopped worker.
- Repairs, uploads, exports and downloads run without that driver, so the rule is written five times.

## Options

| Option | Decision |
|---|---|
| Larger grants from the driver | Saves the opening round trip of a block. But a successor must find every outstanding grant |
| Log the ledger | An entry per block |
| **Each worker counts what it holds, and refuses more** | **Chosen** |

worker-quotas.md rejected the third option because the cap grows during loading, and because tight jobs need machines far from the writer. Both are questions
of progress. The driver still answers them, but safety no longer depends on its answers.

## Design

A worker has one `CapLedger` per job. Stored blocks, undeleted files, granted credits and task buffers all reserve records in it. A starting worker charges the files
that it finds, and one with an unknown record count fills the ledger. Each request that reserves carries the worker's **share**, which names one incarnation and has a version
of epoch and sequence. The ledger keeps the highest version and never admits more. Without a share it admits nothing, and after a fence it ignores the shares of older epochs.

- **Growth.** The cap follows a proven lower bound of the record count: the sum over tasks of each one's largest count. Within one [load id](engine-recovery.md) it only grows,
  so a stale value is safe. A new load can be smaller, so it starts again from the floor, after the deletion of the earlier load's output.
- **One worker per machine:** its share is the cap. A sibling that joins starts with nothing.
- **Several workers per machine:** the driver of epoch 1 divides the cap equally. A worker's **bound** is the larger of its share and its charge. To raise a share, the driver first lowers
  the siblings' and waits until they have confirmed their bounds. A tight job's task can need half the cap, so it often waits for that round trip.
- **A successor** gives a worker no share before that worker has answered its fence. The answer has the bound, and the siblings for which the share was computed, which the successor's view may lack.
  While a sibling is silent, the others divide only the sum of their own bounds.
- **Uploads** keep `UploadCap`: a chunk has no record count, so the driver limits chunks in bytes and subtracts their part from the shares. A successor deletes earlier chunks,
  and gives no share to a machine that still has one.
- **A published result** has no driver that could issue a share. Repairs and downloads keep `fitsCap`, `StoppedWorkerLog` and `DownloadLimits`.
- **Progress.** The ledger refuses and never queues. The fixed shares of `RecordCap` for blocks and buffers stay, and so do admission and `CapacityReclaimer`, which runs when a writer or a copy has no target left.
  A task may borrow its machine's free share for blocks as its read or write window. The reclaimer cancels such tasks, whichever task is short, and they run again without borrowing.

## Placement is advice

An assignment lists the task's first targets, from the driver's estimate of each holder's charge, which reports keep current. The writer takes the first that grants a credit, and
asks for more targets only when all have refused. A holder also refuses if its disk is full. A block ends with its reservation, and returns the unused part. `RecordCap.blockRecords` still bounds it, so that a repair finds room.
If free capacity remains on too few machines for two replicas, `ReplicaPlanner` moves blocks, as today.

A task that moves N records through a window of W waits for N / W round trips. For a narrow job the driver therefore keeps the machines of its tasks free of blocks, and their window is nearly the whole cap.
A merge gains twice from that: with twice the buffer there are half as many runs, and each gets four times the page. Planners should get that larger buffer where machines are plentiful.

An attempt gets a range of block ids with its assignment. It needs its driver only for more ids, more targets or a larger cap, and waits for a successor if there is none.
The driver deletes a failed attempt's blocks by that range. As in `BlockRequestOrder`, the request with the highest sequence prevails, so a tombstone stops late writes but not a successor's copy.

## Tests that must stay as strict

The simulation checks every write against the true contents of each machine. It must also count granted credits, and the sender's unconfirmed pages on the sender.

## Deleted when this is built

`QuotaTable`, `Quota`, `Reservation`, `QuotaAllocator`, `AttemptQuotas` and `QuotaClient`. `MachineLedger` becomes the driver's estimate, on which no promise depends.
