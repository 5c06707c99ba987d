# The baseline night

`baseline-v1` is commit cbd57ea8c204a75de7bffb2e39d2a467078cf112. At that commit,

    taskset -c 0-15 bench/night

generates the 10 GB night, runs it on 16 workers of 256 MiB and checks it. With seed 1, on 16 cores of a
machine whose other 16 were saturated, the first night took **19.7 s** and the second 17.6 s. All 40 jobs
were accepted, took at most 6 rounds and passed `verify`. The highest VmHWM was 245 MiB.

A night at scale 0.03 gave identical files on 4 workers, on 16, and on 16 with a worker and the leader
killed. A graph of 4M edges and 100,000 vertices took 1, 2, 3 and 4 rounds at `--task-memory` 32m, 4m, 2m and
512k, and was refused at 400k with a remedy that worked. These two checks ran a few commits before the tag.

## What stood in the way

**A livelock, misdiagnosed twice.** The first nights never finished: a few jobs stayed at "15/16 tasks" while
cores were busy. Stack dumps showed distance kernels, so the first guess was that Vector API objects were
being allocated, and the second that C2 had failed to vectorize an inlined loop. Neither fix ended the stall.
The cause was in the driver. The reply to a start always says QUEUED, the next poll came 100 ms later, and an
attempt moved to an idle worker after 40 ms in a queue. So once any worker was idle, every task longer than
40 ms was cancelled and restarted for ever. Moves were not counted as reruns, so no counter showed it. Running
one job alone exposed it: 0 of 4 matchings finished before the fix and 6 of 6 after. Now only time that the
worker confirms counts, and a task moves at most four times.

**The compiler's memory.** VmHWM was 287 MiB with 108 MiB of task memory, and 258 MiB with 90. Native memory
tracking showed single C2 compilations of up to 39 MiB. A limit per compilation gave 245 MiB.

**A forgotten cluster.** A benchmark that was ended by a timeout left 19 nodes running on the timing cores for
40 minutes. The benchmark now stops its cluster on SIGTERM.
