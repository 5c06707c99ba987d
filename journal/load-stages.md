# Stages and tasks before the first round

## Problem

A small job on a large cluster listed, inspected, counted and loaded in four stages. At 200 workers a 1 GB night had about as many count tasks as load tasks. A `worker://` part of 400 KB had a task, a block and a copy of its own.

## Counting within load tasks: not built

The design let each load task count its first rows, report them and wait for the larger cap. That is the same barrier: assignment, report and grant take as many round trips and messages as assignment, report and assignment.
The waiting tasks would also hold their cores, and the size of a forest's sorted runs must be chosen from the count before its tasks exist.

**Chosen:** the inspection counts the files that it can read locally, in an input of at most 3 MiB divided by the input fraction, and 32 MiB. The count stage is skipped if that bound gives at least half the expected cap.
That also covers a tiny input on many workers, whose cap is the floor anyway. Larger inputs keep the stage, which shares its round trip with the size sample.

The design also had the inspection fetch its samples concurrently. It opens only the first file with a record, except for its check of key columns, which now uses the cache below.

## Small parts

A worker's parts are not consecutive, and a task's rows must be, because row numbers are an offset per task. So instead of one task for a worker's parts, consecutive parts of up to 1 MiB share a task that fetches
up to 32 of them at once into a buffer of 4 MiB.

`JobCostBenchmark`, a forest of 1M edges with one part on each of 200 workers:

| | Load tasks | Requests without heartbeats and probes | Sequential round trips |
|---|---|---|---|
| Alone: a task per part; combined | 200; 25 | 2,809; 1,388 | 32; 41 |
| Among 40 jobs: a task per part; combined | 200; 25 | 2,801; 1,374 | 29; 40 |

The count stage fetches the parts a second time. Each choice wins on one measure, so the job's width decides: parts are combined if they outnumber its slots twice, and that saves 32 tasks.
A job alone then has the fewer round trips, and a night the fewer requests.

## The size of a load task

A task had read one whole cap of the input, but a machine stores only about half its cap, and a busy cluster made the tasks larger still. The rest went to other machines block by block.
A task now reads at most 80% of its machine's share.

Real nodes under a seed: 200 workers, fraction 0.1, a forest of 1M edges from a shared file, warm connections. Round trips are the virtual time that 20 ms per round trip adds, from the log entry to the result.
Writes were still calls. "Busy" has the width of a job among 40. One seed each.

| | Alone: before | After | Busy: before | After |
|---|---|---|---|---|
| Load tasks; the slowest in ms | 10; 395 | 25; 108 | 5; 964 | 25; 19 |
| Remote blocks of the job | 115 | 87 | 69 | 16 |
| Requests without heartbeats and probes | 961 | 891 | 716 | 685 |
| **Sequential round trips** | **129** | **114** | **144** | **77** |

I had expected more tasks to cost more messages. A task costs two, and a remote block at least four. A matching takes 85 round trips.

**This input misses the target of 40,** which the benchmark above meets. It has 50,000 vertices instead of 10,000, so its forests are large beside the cap. The stages' own messages take about 15. The rest are windows inside tasks that read or write more than their machine may buffer: 33 in the forest's prefix merge alone.
A job alone is slower than a busy one because the forest's cost model then chooses a wide plan whose tasks write remotely. Widths of 3, 5 and 10 gave 99, 77 and 89.

## Fault tests that relied on chance

Removing the count stage changed the driver's random draws, and three tests failed on every or most seeds. Neither cause was a fault of the engine.

- Two tests of `StoppedWorkerCapTest` run at the smallest admitted fraction, and stop the driver's host and the fullest worker of another machine. They had passed because the only load task ran on the driver's machine.
  Otherwise they take two machines from a plan that reserves one. They now put the input there.
- A test of `ExportReplicaTest` needs the logged count of a stopped worker, and the job now published before its driver noticed the stop. Its digest task now lasts 3 s.
