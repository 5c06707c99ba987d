# The holder enforces the input-fraction cap

Part of [the engine's design](engine.md).

## Problem

The driver charges every record to a machine before it is written. That has three costs.

- Near the cap, which is where every small job on a large cluster is, a task asks for each block, and the driver orders each copy.
- The ledger dies with the driver. A successor must stop all attempts and count all disks before it can place anything, and cannot count a stopped worker.
- Repairs, uploads, exports and downloads run without that driver, so the rule is written five times.

## Options

| Option | Decision |
|---|---|
| Larger grants from the driver | Saves the opening round trip of a block. But a successor must find every outstanding grant, and the other four copies of the rule remain |
| Log the ledger | An entry per block |
| **Each worker counts what it holds, and refuses more** | **Chosen** |

worker-quotas.md rejected the third option because the cap grows during loading, and because tight jobs need machines far from the writer. Both are questions
of progress. The driver still answers them, but safety no longer depends on its answers.

## Design

A worker has one `CapLedger` per job. Stored blocks, undeleted files, granted credits, task buffers and download buffers all reserve records in it, and a starting worker
charges the files that it finds. Each request that reserves names the worker's **share**. The ledger keeps the highest version, and never admits more.

- **Growth.** The cap is computed from a proven lower bound of the record count, so it only grows, and a stale value is safe.
- **One worker per machine:** its share is the cap. No other party needs to know anything.
- **Several workers per machine:** the first driver divides the cap equally. If a task needs more, the driver lowers the siblings' shares, waits for their confirmations, and then raises that worker's.
  A successor learns the shares from the workers. An unreachable worker keeps all that its siblings do not have, so they continue with their own shares, and nothing is logged.
  A share names an incarnation, so a restarted worker admits nothing new until it gets one.
- **No deadlock.** The fixed shares of `RecordCap` for blocks and buffers stay, and so does admission. A task may borrow its machine's free share for blocks as its read or write window.
  If it then finds no holder for its output, it is run again without borrowing.

## Placement is advice

An assignment lists the task's first targets, from the driver's estimate of each holder's charge, which reports keep current. The writer takes the first that grants a credit, and
asks for more targets only when all have refused. A block ends with its credit, so no reservation is wasted. `RecordCap.blockRecords` still bounds it, so that a repair finds room.
If free capacity remains on too few machines for two replicas, `ReplicaPlanner` moves blocks, as today.

A task that moves N records through a window of W waits for N / W round trips. For a narrow job the driver therefore keeps the machines of its tasks free of blocks, and their window is nearly the whole cap.
A merge gains twice from that: with twice the buffer there are half as many runs, and each gets four times the page. Planners should get that larger buffer where machines are plentiful.

An attempt gets a range of block ids with its assignment, so it needs no driver until it ends. The driver deletes an attempt's blocks by that range, and the holder keeps a tombstone for late writes.

## Tests that must stay as strict

The simulation checks every write against the true contents of each machine. It must also count granted credits, and the sender's unconfirmed pages on the sender.

## Deleted when this is built

`MachineLedger`, `QuotaTable`, `Quota`, `Reservation`, `QuotaAllocator`, `AttemptQuotas`, `QuotaClient`, `StoppedWorkerLog`, `UploadCap`, `DownloadLimits`, and the repair's own check.
