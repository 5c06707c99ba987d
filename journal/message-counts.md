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
