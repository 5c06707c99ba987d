# Load tasks whose parts are not consecutive

## Problem

A warm night of commit b6e0910d took 20.0 s and 4,260 CPU-s on 1,000 workers of 256 MiB, eight on each machine of 3 cores. It ran 21,600 attempts, sent 833,000 messages and 48 GB, and opened 38,700 connections.
A task's parts had to be consecutive, and consecutive parts are on different machines. That cost in two ways:

- Each part of the three largest jobs had its own task. So they had 1,000 writers, and their rounds had 830 tasks instead of the 300 to 450 that [their width](job-parallelism.md) allows, or read remotely.
  The matching's first reducer took 3.3 s for its 828 mappers.
- Ten jobs of 6M to 50M rows combined parts of under 1 MiB, and read them over the network for both the count and the load: 15,900 streams. Those two stages took 5 to 7 s of each such job.

## Options

| Option | Decision |
|---|---|
| Keep a task per part, and prefer few workers | Not built. It helps only the large jobs, and moves of queued tasks would undo it |
| Count locally, and load as before | Not built. It halves the bytes, and saves no connection or task |
| **A task reads any parts of one set of holders** | **Chosen** |

[worker-parts](worker-parts.md) had rejected this, because row numbers would depend on which copies exist. A load task now reports the rows of each part, and the driver gives each part of a set of points its true range (`RowNumbering`).
The manifest keeps those ranges, and the extent keeps the hashes of the parts' keys for a reload ([indexes failed](bugs/listings/bug-861-reload-of-shifted-parts.md)). No result depends on the numbers of edges, so those stay one run per task. String ids and graphs with side inputs use the numbers, and keep consecutive parts.

At first, a refusal [did not name the first malformed part](bugs/listings/bug-862-refusal-names-later-row.md), and only the heap [limited the parts](bugs/listings/bug-863-run-per-part-exceeds-message.md).

## Measurements

Six of the night's jobs of 4M to 15M rows on 1,000 real nodes in virtual time, with the same digests: 6.3 GB sent before and 3.4 after, 4,438 remote parts before and none after, 12,900 connections and 10,300.

On 264 real workers on 33 machines, with a quarter of the night, one cluster each and equal digests. The later rows also have [fewer round trips](tight-cap-round-trips.md) and other changes, and nothing alternated, so **they do not isolate this change.**

| | Nights 1 to 3, s | CPU-s of the third | Tasks | GiB sent |
|---|---|---|---|---|
| b6e0910d | 29.0, 18.4, 16.3 | 1,026 | 6,249 | 9.5 |
| 54419bbd | 24.1, 16.2, 14.4 | 879 | 3,889 | 6.0 |
| 4b7f6deb | 27.7, 17.1, 15.4 | 880 | 3,918 | 7.2 |
| The same with long tasks at nice +1 instead of +8 | 23.3, 18.4, 14.6 | 906 | 3,910 | 6.3 |

A large load task takes 0.3 s on an idle machine, and up to 5.8 s beside compilers and smaller jobs. I suspected its low priority, but the last row is within the noise, so that stays.

## What went wrong

- **A small cluster got wider jobs.** With 0.5 GB in up to 200 parts on 12 workers, a task per holder replaced one or two with remote parts. Compute attempts rose from 287 to 445, and the first night from 22.4 to 26.6 s.
  Tasks with local parts are now used only if they are at most twice as many.
- **A smaller count gave smaller blocks.** Fewer writers need less room for copies, so I counted fewer splits. A task's output then no longer fitted one block: 1,658 block files instead of 907.
- **Fewer tasks spread less evenly** over hosts whose workers share their parts. The driver now counts its attempts per host name: of 125 hosts with 250 loads, the busiest has 3 instead of 4.

## The listing, which did not get faster

Listing takes 2.2 s of every job. The workers spend 290 CPU-s on it, which fills all cores for a second, and then the jobs wait for the slowest machine.
A worker's 40 locations take 6,600 lookups in code that has hardly run before. A JVM with a worker's options needs 1,000 ms for its first pass and 250 for the second, and the profile is flat.

| Option | Result |
|---|---|
| Check the input root only for links, and parse the mounts only when they change | Within the noise of that JVM |
| One location at a time, in the order of the jobs, and more after 200 ms | 35% less CPU time in the first pass and 22% in later ones. On the 264 workers the median listing took 1.9 to 3.0 s. I **reverted** it (commit 7584ece2), because b6e0910d had taken 1.6 s when warm. But later runs without it took 2.1 to 3.5 s, so they show neither a gain nor a loss |
| One worker lists for its host | Not built: an equal host name does not prove equal mounts |

The median machine spent the same CPU time on listing in all those runs. In the slowest ones, one machine lost half of its time to other tenants, and the others were idle while every job waited for it.
A late worker is called directly only after a silence as long as the listing so far, which each of its neighbors' answers restarts, and cannot be skipped before that call. Calling the last few workers sooner is the next thing to try.

## Not changed

Duplicates took 6% of the attempts' run time, and 23% of them won. Compilers took 840 of the workers' 3,350 CPU-s in that third night.
