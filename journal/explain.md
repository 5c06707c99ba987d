# The critical path of a job

## Problem

The production night's machines were busy for under a third of its time, and finding out why took debug logs of the driver. A job's status had only the time before and after its acceptance, which overlap with the rounds.

## Options

| Option | Decision |
|---|---|
| Keep every attempt, and walk the dependencies backwards | Exact, but the log must not grow with tasks, and a driver's heap is lost with it |
| Derive steps from the rounds' reports and the events | No new state, but nothing about listing, loading or replicating, which decide the production night |
| **The driver records what it waits for** | **Chosen.** Stages are barriers, so the critical path is their sequence, and the last task of each |

The steps travel in the counters that every commit already has, so they add no entry and no message. They hold durations, not times, because the driver's clock is not the leader's.
The leader adds the gaps that only it can see: before each driver, and after the last commit. A driver that dies therefore leaves one step for all that it had not committed.

Replication that overlaps a round is not on the critical path, and does not show. The client's download does not show either.

## Progress

A batch's progress was the lesser of its share of the work and of the estimated time. It fell whenever the estimate rose, and to 0 while a job was blocked. The leader now keeps the highest value that it has reported,
until the batch gets a new job. A new leader starts from the computed value.
