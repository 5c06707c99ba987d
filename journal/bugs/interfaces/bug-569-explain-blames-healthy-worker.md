# Bug 569: `explain` and the page blame a healthy worker

**Found by** a model tester.

**Symptom.** A step named the worker that reran a frozen or killed worker's task, or idle workers when the driver's host was slow.

**Cause.** It named the worker of the attempt that finished last.

**Fix.** It names the worker of that task's first attempt, or the driver's host in three cases:

- The driver's timers were late by more than all else that made the step outlast a mean task. A delay counts only outside the last task's run, or just before its end, as when it waited for a grant.
- The step is `until driver N`, and the cause of that assignment names the previous host.
- The step ends within 5 s of such a replacement, with a task that began under the previous driver.

**Wrong guess.** Late timers alone did not fix `namesAPausedDriverHost`: its pause of 1.5 s replaces the driver, and the task then waits 2 s for the old host.

**Limits.** A slow network of the host makes no timer late. A task that only happens to end within those 5 s is also charged to the replaced host.

**Tests.** The `names...` tests of `ExplanationTest`, and `WebPageIT.followsWaitingJobsThroughTheLossOfTheLeaderAndAWorker`. On real processes whose driver's host was stopped for 400 of every 460 ms,
the page and `explain` named that host for all 6 steps of over 0.1 s in two jobs.
