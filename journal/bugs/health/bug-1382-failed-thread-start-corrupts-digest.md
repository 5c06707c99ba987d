# Bug 1382: A thread that cannot start gives other jobs a wrong digest

**Found by** a model tester, who limited `RLIMIT_NPROC` on workers of 24 cores.

**Symptom.** 9 of 264 jobs succeeded with a digest that was not that of their rows, so their downloads failed.

**Cause.** If one of its threads could not start, `TableDigester` threw without waiting for the others. They kept writing to task memory that another task had received. `ParallelLoops` had the same mistake.

**Fix.** Both continue with the threads that have started, and wait for them. Their results never depended on the thread count.

**Tests.** `TableDigesterTest.finishesWithTheThreadsThatCouldStart` and `ParallelLoopsTest.finishesWithTheHelpersThatCouldStart` failed without the fix.
