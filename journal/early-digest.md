# From the last round to the result file

## Problem

In the production night, the forest's digest and its download took 13 s after the last round, one after the other. The CSV has 3.1 GB.

## Limits of the client

A real client of 8 cores, one run each:

| Resource | Time for 3.1 GB |
|---|---|
| `dd` with `O_DIRECT` and fsync, one writer or four | 2.1 s or 1.8 s, scaled from 3.4 GB |
| SHA-256 by OpenSSL, at 1.19 GB/s | 2.6 s |

So the client's check of the digest limits a download, and not its disk.

## Hashing before the last round

| Option | Decision |
|---|---|
| Pass Bouncy Castle's exportable state between tasks | Not built. It does not use the CPU's SHA instructions |
| Read the JDK's state by reflection | Not built. It depends on private fields, and every JVM would need `--add-opens` |
| Keep a copy of the JDK's state on the worker, and run the next task there | Chosen. Every task still names all rows, so a lost state costs only time |

The steps, in the order in which they were built:

| Change | Measurement | Result |
|---|---|---|
| A round declares final runs. An idle worker hashes them, and they get their third replica | Last round to publication, 125M rows, 12 machines, one run | 0.24 s; the prefix's digest took 5.2 s beside the filter round |
| A busy worker of at least 6 cores may start too | The same, 16M rows, 2 local workers of 8 cores | 0.12 s in one run on a busy machine; 0.36-0.57 s before, on an idle one |
| Hash the ranges of the prefix as their tasks finish | 8M rows, 8 local workers | Three tasks had hashed 3 of 4 ranges when the stage ended. Not timed on real machines |

The last step came from a night on 160 machines. Its filter and merge rounds took only 6 s, so the digest of 7.2 s ended 2.8 s after them. But the two lowest
ranges had ended 10 s before their stage. That digest received 80-115 MB/s and used 2.2 of 3 cores, so fetching each thread's next range ahead might shorten it. I did not try that.

The simulation found that a background digest can push a later scan away from the worker that holds its input. Such an attempt now takes no slot in the driver's table.
Hashing early also verifies the blocks earlier. In 4,000 seeds, 10 results were lost to the injected faults with it and 15 without it.

## The download

Before the changes below, the 3.1 GB took 5.4-5.6 s from warm workers, and 6.9 s as the end of a new cluster's first job. In one download of 5.5 s, the client's main
thread hashed for 3.4 s, copied for 0.6 s and waited for 1.2 s, mostly for the first range. Collections took 0.3-1.1 s of those times.

| Change | Evidence |
|---|---|
| The hashing thread copies nothing, buffers start in the old generation, and pages are fetched 72 ranges ahead | Measured only together with the next row |
| Workers buffer a range, so that CSV is formatted once and pages have a length | With the previous row, 16M rows as CSV on loopback: 0.40-0.47 s against 0.54-0.57 s, three jobs each. Two other pairs of runs were too noisy to compare. Alone on real machines, pages took 5.4-5.5 s against 5.4-5.8 s, which is within the noise |
| Workers of at least 1 GiB warm up HTTPS downloads | Not measured alone; result-path.md has an earlier trial |
| Workers keep a manifest for 5 s, and the client has 24 open requests | See below |

## What I got wrong

I cut the open requests from 24 to 12, because requests to a cluster of 12 machines took 30 ms. On 160 machines the download then took about 8.8 s, while its holders
sent under 100 MB/s together and were mostly idle. Each of the 743 ranges asked the leader for the manifest, and the leader's one core was 70-80% busy even after the job.
I infer that this was the cause; the client's counters were not collected.

Locally, with 450 MB and a leader that is stopped for 200 of every 210 ms, `winnow result` took 3.7-4.1 s before the cache and 2.6 s with it. With a running leader it took 2.2-3.0 s and 2.1-2.4 s.
The machine was busy, and the builds differed in other commits too. The final download has not been timed on real machines.

## Digests of parts

Publishing a SHA-256 per part would let the client hash in parallel. For the primary table that would gain at most the 0.8 s between hash and disk, and double the
digest task's hashing, so it was not built. An extra table can have 60 GB, which one machine would hash for 50 s. Above 2^24 rows it is therefore hashed in even segments by
parallel tasks, and its digest combines theirs.
