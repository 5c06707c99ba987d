# Block checksums replace file times

## Problem

Catalogs from before 3.0.0 all have id 0 and count job and block ids from 1, so a worker on the wrong directory has valid files with the right names.
Release 3.0.0 inferred their owner from modification times, samples and comparisons between replicas. Eight open bugs came from that:
foreign rows were served and copied ([229](bugs/old-directories/bug-229-foreign-block-as-replica.md), 311, 359, 360), own files were rejected or kept (302, 334, 242), and the
comparison slowed repairs (363). Each fix had moved the boundary, because the catalog had no fact about a block. Adding one would have lowered the
limit of [bug 321](bugs/admission/bug-321-manifest-limit.md), so that had to go too.

## The checksum

| Option | CPU per 8 MiB | Verdict |
|---|---|---|
| CRC32 of all bytes, as `VerifyBlock` returned | 230 to 245 us | A second pass over every page that is written |
| A hash of each page's CRC32C and size | 1 to 2 us | Chosen. Every read already verifies a page against its CRC32C |
| Also store it in the trailer | not built | It would change the size of a copy of an old block, which manifests record |

The times are from a loop over 36 KiB pages in the CPU cache. The checksum has 32 bits, because a block of one page has no more,
and the files of another catalog are accidents, not attacks.

## Manifests above one log entry

| Option | Verdict |
|---|---|
| A larger entry | Raft buffers are sized for a small heap, and one entry would delay all others |
| A checksummed block that the entry names | Every repair would have to write and replicate a new one, and the leader could not count replicas while its holders are down |
| Several typed entries per publication | Publication, repair and export would each need a staging protocol |
| Fragments of the encoded record; the last applies it | Chosen. One class splits, one buffer in the snapshot joins, and no transition knows |

The log was the smaller obstacle. By their layout, the objects of a decoded manifest take about 300 bytes per block, or 30 MB for 100,000, and each download and repair decoded one.
So a manifest stays packed, in chunks of 64 delta-coded rows that a list view decodes on access. A repair used to scan all holders for each block, 2 x 10^8 lookups
at this size; it now indexes holders by block, and logs only what changed. On a loaded machine with a coordinator's heap of 96 MiB, 100,000 blocks with random holders on 2,000 workers take 3.1 MB packed and 2.7 MB in the catalog. Their publication takes 0.4 to 0.6 s of the leader's thread. A repair took 3.8 s while it looked up listed files in the packed form, and takes 0.9 to 1.3 s with plain arrays; its longest step is the commit, at 0.6 to 0.7 s.

The limit is now the message size of 8 MiB, about 2.1 TB of full blocks.

## The migration

- **Who reads.** The leader cannot run tasks, and an exporting or running job has a driver instead of a repair. So one worker does the whole search for
  either caller, in blocking code, and changes nothing. The existing records `FinishRepair` and `RecordReplicas` log the outcome, which makes it resumable without any state.
- **The digest.** `TableDigester` needs a task's memory reservation and the row ranges of the segments, which the manifest lacks. `TableDigestSink`, with which
  clients verify downloads, needs neither.
- **Selecting versions.** Trusting the holders of a chosen version leaves one choice per group. My first order took blocks by id, so it made choices that a later block would have
  forced, and missed the true files within 64 selections for 6 foreign workers of 16. Blocks that holders connect now follow each other.
- **Deleting old files.** A deleted job has no manifest, so that request cannot carry checksums. Instead a listing omits the checksum of a file with another tag, the repair
  names it, and the worker remembers that for this file alone.
- **Lost input.** My first driver waited until every load task had matching files, so a job that 3.0.0 would have reloaded from its source failed. A model reviewer showed it.
  Unverified blocks now count as unavailable, and the search continues beside the reload.
- **Displaced files.** A true copy on a foreign directory is the newer of two files after a restart. When the directory's own catalog rejects it, the older one leaves the quarantine.

## Two suspicions

- *A check passes with two replicas.* Reproduced in one form: a holder restarts empty after its result was read, while the check is still open. The manifest still listed it.
  A result now stays pending until the requested repair has ended. Whether the one observation had this cause is unknown.
- *An empty mount at `blocks`.* Reproduced by replacing the directory: the worker confirmed replicas on it, which an unmount would have hidden. The guard of the data directory now watches `blocks` too.

## Costs and limits

- After a restart, a replica counts only once its file has been read, which the worker did anyway.
- Every unfinished job of an earlier release repeats its rounds.
- Quarantined files are no longer evicted for space, and they count against the cap. Under 3.0.0 that charge [stalled jobs](bugs/old-directories/bug-242-quarantine-exceeds-cap.md); the purge is the remedy.
- A stored job manifest of an earlier release has no digest. Only the input's logged size tells it from another catalog's.
- The migration sees the newest file of a block on each worker. If another catalog has migrated first and displaced every true file, they must be moved back by hand.

## Independent review

A model that did not write this design reviewed it, on local clusters whose data releases 2.0.0 and 3.0.0 had written.

**A wrong answer.** Two catalogs of 2.0.0 each had an accepted k-means job 2 with a stored manifest. With the workers' directories exchanged, the upgraded
catalog published the other's result. The manifest must now have the input's bytes and rows that the catalog logged at acceptance, and the rounds of a stored
manifest without a checksum are always repeated. The same run now waits, and gives its own result once the directories are back. File tags were rejected as
further evidence: both jobs have tag 0, and after a restore a catalog's own files have another tag.

**A lost job.** A forest of 2.0.0 on 8 workers, at the smallest admitted fraction of those tried (0.5), was stopped in its first round. Its uncommitted blocks
went to the quarantine and filled the cap. It failed after the wait timeout with "enough machines to store replicas", and its source was gone. Release 3.0.0 finished it, because it did not charge those files.
Nothing proves that uncommitted blocks are the catalog's own, and not charging them breaks the cap. So the job now waits without a timeout and names the purge, after which it gave the expected digest.

| Trial | Outcome |
|---|---|
| 13 results of 3.0.0 with string and quoted ids, empty and extra tables; one worker down, one draining, corrupt files, and the leader killed during the migration | 75 CSV, Parquet and range downloads had equal bytes |
| Jobs of 3.0.0 that were loading or between rounds; four accepted ones whose source was deleted; one that had lost an input block | Equal digests |
| A segmented table of 17 million rows with a paused holder; then a restored backup of 3.0.0 | Equal bytes |
| Two catalogs of 2.0.0 with 2 and with 3 of 3 directories exchanged, and then returned | True bytes or an error; both catalogs then had all results |
| Fragments of 40 bytes and a snapshot every 7 entries on three coordinators, with the leader killed 6 times | 84 jobs with equal results |
| Compressed manifest in the catalog, for 30,000 blocks on 200 workers | 22.0 bytes per block, against 26.2 in 3.0.0 |
| Workers' reads for a range of 10 rows of a migrated table of 516 MB | About 1 MiB, so no file is hashed again |

**Tests.** Disabling each of the five rules failed a test. Four parts of rule 4 failed none of the checksum unit tests: the checksum in a driver's reads, copies and
verifications, and reading a file only once. The simulation now checks the first three in every scenario, and `CorruptionTest` the fourth.
Two foreign-file scenarios of `ResultRepairTest` and one of `BlockQuarantineTest` had been dropped, and are restored.
