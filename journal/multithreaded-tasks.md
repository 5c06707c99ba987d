# Multithreaded tasks

## Problem

Every task used one core and built its own copy of each broadcast table. In the production night, `filter` ran 240 tasks of 945 MiB
on 480 cores, because a third copy of the label table cost more than it gained, and a third of those tasks read remote blocks.
The merges ran on 2 to 4 cores of the fleet. `runInParallel` existed, but no reader or allocation could be used inside it.

## Options

| Option | Decision |
|---|---|
| The worker combines whichever tasks it happens to run | No. A rerun elsewhere would combine other tasks, and write other output. |
| A table cache that single-threaded tasks share | No. It needs its own memory accounting and eviction, and still leaves one output per core. |
| One task, whose splits the plan fixes | Yes. `TaskSplits` is part of the task's arguments. Each split gets a context with its own inputs and memory stack, so single-threaded kernels run in it unchanged. |
| Splits that write their own runs | No. The order of the runs would depend on timing. A split returns its result, and the task writes. |

A task counts as one running task in the worker's scheduler, and its helper threads come from one pool. Counting all its cores would
idle them in its serial phases, and would make small jobs wait for a whole scan.

## What may depend on timing

The rule is that no output depends on timing, not that no state does. Two structures of the forest rely on that:

- The label table is read-only, except that a vertex that the prefix lacks gets its label on first use, under a lock. Assigning those
  labels in advance is impossible for sparse ids, and for dense ids it would label every unused id of the range. A task writes edges
  with their ids, and the forest of a contracted graph is unique, so the label values reach no output.
- Which vertex becomes a root of the concurrent union-find depends on timing. The labels that are written number the components in the
  order of their first vertices, and a fixed sample selects the largest.

The test engine reruns tasks with other thread counts and compares their output.

## The seed of the vertex sketch

A sketch with a fixed key can be defeated by a fixed set of ids, and then no resubmission helps. A second fixed key only squares the
work of finding such ids. A random key per job would close the gap completely, but the vertex bound would then vary by about 1% between
submissions, and a remedy such as `--task-memory 12m` could be refused on the next one. The key is now derived from the job's seed,
like every other hash that a bound relies on. Ids that are selected against one seed still fail with that seed, and the message says so.
