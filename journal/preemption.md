# Priorities that preempt

## Problem

A priority only ordered a worker's queue. An urgent job of 0.5 s took 43 s beside a k-means job of low priority, whose tasks run for minutes.

## Design

[engine-recovery](engine-recovery.md) planned to pause a task and report that state. A paused thread can hold a lock, a permit or a stream that another task waits for, and each timeout would have needed an exception.

| Question | Chosen | Instead of |
|---|---|---|
| How a task yields | It sleeps in its cancellation check, but runs for 5 ms of every 100 ms. It therefore releases what it holds and reports progress, and the protocol has no new state | A pause |
| Equal priorities | After 250 ms, a task of another group starts beside it, and the operating system divides the core. The queue prefers the group with the least core time | Time slices of its own |
| What a group is | A batch, or a job without one. Only a night's end matters, so its jobs do not slow each other's critical tasks | Each job |
| No memory for both | The worker evicts a waiting reader first, and then the lowest priority that has run least. A task loses a run of over 2 s only once | Writing its memory to disk |

## Measured

The reproduction of the priority inversion, one run each on a busy machine, in seconds of the urgent job. The target is 2 s.

| Workers | The long job's priority | Alone | Beside it |
|---|---|---|---|
| 4 of 1 GiB | Lower | 0.4 | 0.9 |
| 3 of 1 GiB | Lower | 0.5 | 1.3 |
| 3 of 1 GiB | Equal | 0.4 | 1.3 |
| 3 of 256 MiB | Lower | 0.9 | 1.8 |

The cost to the long job was not measured.
