# Bug 55: A hung input mount stops all jobs

Found by the model testers of the inputs and stress areas.

## Symptom

While one job's mount did not respond, other jobs stalled or failed and downloads timed out. Every worker was `UP`.

## Causes

- `TaskService` interrupted a cancelled task under its monitor. The interrupt closes the task's `FileChannel`, which waits for the read.
- A blocked task kept its memory and its thread slot for ever.
- Marker checks, part listings and part reads ran on virtual threads, and blocked all carrier threads.
- Every local input resolved all input roots, including a hung one (read, not run).

## Fix

- `InputCallExecutor` runs every call to an input file system on a platform thread. The caller abandons a call that uses no CPU time for 30 s, or for 5 s if it delays another job, is cancelled or serves a request. The long timeout keeps a slow mount usable.
- Reads go to a heap buffer of the source, because a late read must not write to task memory that was reused.
- `BlockedInputCalls` rejects the paths that are known to hang, which bounds the blocked threads. It goes by paths and not by the mount table, because resolving a link can hang too.
- The driver tries other workers, reports the wait, and ends the job with `INPUT_UNRESPONSIVE` after the wait timeout. If the client offers the files and their listing hangs, they are uploaded.
- `AsyncInterrupter` interrupts on a thread of its own, which also covers a hung block file.
- Roots are resolved only until one matches.

## Tests

With the fix disabled, both tests of `HungInputTest` timed out, and `TaskServiceTest.cancelsAnAttemptWhoseChannelBlocksTheInterrupt` and two tests of `HungMountTest` failed. `IsolatedSourceTest` and `BlockedInputCallsTest` cover the new classes. The order of the roots has no test. In one run of a real cluster with a hung first root, a job under the second root succeeded, the hung job reported its wait and was refused, and a later one succeeded once the mount responded. All four scripts exit with 0. They model the mount with a preloaded library; no real NFS mount was used.

## Cost

Each read of up to 128 KiB takes a thread switch and two copies, which was not measured. Other jobs pause for 5 s whenever a worker meets new hung paths. An input whose every call takes over 30 s is refused.
