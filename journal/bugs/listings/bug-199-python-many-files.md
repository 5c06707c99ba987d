# Bug 199: Python leaves over 50,000 files to the workers without a comparison

**Found by** a model's review of the listing code.

**Symptom.** On a 2.0.0 cluster, a job on 50,001 parts succeeded on the 5 rows that the workers had at that path.

**Cause.** An offer has at most 50,000 files, so the client offered nothing.

**Fix.** It sends the sum of the change times without the files, and workers with another sum refuse the job.

**Tests.** `test_offers_only_the_change_times_of_too_many_files` failed without the fix. On a cluster, the workers' other files are refused, and 50,001 shared parts succeed.

**Cost.** Per-worker copies of such an input are refused if the client has one too.
