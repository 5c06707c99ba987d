# Copies of worker parts, and workers that do not answer

## Problem

Three wrong answers had one cause: the listing trusted what it had not checked. Copies were compared by 16 sampled ranges, so six runs
with one seed gave two digests. Parts with several copies lost their modification time, so a replacement during loading went unnoticed.
Any `--min-records` let the listing skip a down worker, and a loose value then dropped its parts silently.

## Comparing copies

| Option | Outcome |
|---|---|
| Checksum in the listing | Rejected: it would read the 803 GB of a night whose parts have one copy, for nothing |
| Compare while loading | Rejected: if a holder fails meanwhile, tasks may already have read its unverified copy |
| A step between listing and loading, only for parts with several holders | Kept. It also brings the parts into the page cache |

With 8 workers per machine, the first version read each part 16 times, and the 1,000-worker night spent 7 to 12 s on it. A part's version now includes
its inode, and workers of one host with equal versions share one checksum.

The sampled fingerprint is gone, so a listing opens no file. Each copy keeps its own modification time, which its reader checks.

## Proving that an input is complete

Copy counts prove nothing: a part whose only copy is on the silent worker looks like no part at all. The proofs that remain are a removal
by the operator, an earlier complete listing with the same digest, and an exact record count. The count is known only after loading, so
the skip is provisional. When the count differs, the first design loaded everything again. That would have doubled the load of every job with
a loose guard whenever a worker was late, so the driver lists again instead, without skipping, and keeps its blocks if the digests agree.

Because a wrong skip now costs only time, the listing also skips workers that are up but take twice as long as the median, and at least
1 s. This removes the wait for a slow disk or an unreachable rack.

## Workers that cannot read a shared input

A task that fails with `INPUT_NOT_FOUND`, `INPUT_NOT_ALLOWED` or `INPUT_UNREADABLE` tries up to 8 workers, and the job avoids each for 10 s.
The first version also did this for a listing whose client had offered an upload. The simulation reported 7 wasted attempts for every
upload, so such a listing still fails at once, and the upload is its fallback.

## Many small parts

A load task's rows are consecutive, and a task ran only where all of its parts were. So 20,000 small parts that alternate between workers
needed 20,000 tasks, whose 1.2 KB each exhausted the 36 MiB heap of a driver's host.

| Option | Outcome |
|---|---|
| Group the parts by holder | Rejected: row numbers, and so samples, would depend on which copies exist |
| Combine neighbors with a common holder, and refuse beyond 12,000 tasks | Built in 0eb725c. One of four runs near that limit still ran out of heap, and it refused inputs within the documented file limit |
| Beyond about 4,000 tasks, read the other workers' parts over the network | Kept. A reload uses the same reads when no worker has all of its parts |

## Concurrent listings

With 40 jobs over 15,000 parts that all four 256 MiB workers hold, a worker sometimes ran out of heap. `ListingBudget` bounds what a
worker's own drivers hold, but the driver on each worker asks every worker for a listing. A class histogram after a full collection showed
75,000 `InputFile` objects, which is five listings. The copies' versions were suspected wrongly: the budget counts them.

There are three changes. A listing beyond 64 KiB needs a permit, of which a worker has one per 144 MiB of heap and at least one. Listings
are sent compressed. A worker releases an attempt's output when its driver acknowledges it, and no longer keeps it until the job ends.

| Code | Jobs | Clusters | Each worker's largest heap after a full collection, of 35 MiB |
|---|---|---|---|
| Before | 40 | 3, of which one lost a worker | 26 to 34 MiB |
| All three changes | 40 | 7, all without a failure | 17 to 20 MiB |
| All three changes | 12 | 1 | 17 to 19 MiB |
| Without the permit | 12 | 1 | 22 to 25 MiB |
| Without compression | 12 | 1 | 18 to 22 MiB |
| Without the release | 12 | 1 | 18 to 20 MiB |

The later rows also checksum a file once instead of once per worker. The release gains little beside compression here, but the retained
outputs would grow with the number of unfinished jobs.

A task first lists up to 64 KiB without a permit, and starts again if the input is larger. Taking the permit first would save that work,
but one hung mount would then block every listing of the worker. A mount that hangs in the middle of a large listing still blocks the other
large ones.
