# Bug 183: A batch of many globs takes minutes before its first submission

**Found by** a model tester of the clients.

**Symptom.** 1,000 jobs with brace globs took 259 CPU seconds before the first submission, against 1.6 in 2.0.0.

**Cause.** A regression of the fix of bug 4. Each output is compared with each input, and every comparison parsed the glob again.

**Fix.** `InputSelection` keeps the glob's state for each directory that it is asked about.

**Tests.** `InputMatcherTest.expandsAGlobOnceForAllFilesOfADirectory` failed without the fix, with 1.6 GB of allocations. The tester's script exits with 0.

**Cost.** That batch still takes 22 CPU seconds on a loaded machine. By reading, most of it is the listing of each input, which finds symbolic links to outputs.
