# Grants, write streams and the size of blocks

This builds [engine-cap](engine-cap.md), and the write side of [engine-streams](engine-streams.md).

## Problem

On 200 workers nearly every job is near its cap, so quotas did not apply. A task asked the driver for its blocks, and the driver ordered each fsync and copy:
6,300 `RequestQuota` and 12,500 `StoreBlock` in a first night. The cap also died with the driver, so no attempt could outlive it.

## What was built, and where it differs from the design

| Design | Built | Reason |
|---|---|---|
| The ledger counts task buffers too | It counts files, open blocks and borrowed read buffers. The driver charges task buffers | Only a driver starts attempts, and a successor lists a worker before it starts one there. A tight job's task then waits for no transfer of shares |
| One range of ids and a list of targets | One range per target | A block's id names its holder, so no report changed |
| Workers of one machine get equal shares | Each gets what it is about to need, and returns the rest when the machine is short | A stopped worker keeps its share, so that must be close to what it holds |
| A file of unknown size fills the ledger | It counts as the largest block | That is an upper bound too |
| Reports carry each holder's charge | The driver counts reported blocks, and avoids a refusing worker for 100 ms | A stalled writer reports its blocks, so the count is right when it matters |
| Copies are write streams | The target pulls a copy with a read stream | Both take four messages, and the pull resumes and verifies already |
| A writer opens its next block early | It does so only when the present batch has rows for it | The admission overlaps the last confirmation, and no stream is opened in vain |
| A broken write stream fails its attempt | A new stream continues at the first unconfirmed page | The calls of release 3.0.0 survived a reset. It also lets a holder take the buffer of an idle stream, so no stream waits for a computing task |
| Holders grant copies only while cores are idle | Priorities order the streams of a connection, and nothing else | Not built; see the last section |

Expected output is only a preference in placement. As a hard charge it would cause shortages, because a scan's output is estimated as its whole input.

## Measurements

`night-cost 200 --processes 10 --nights 2` on 11 cores of a busy machine, **one run each**. The figures are the second night's, except in the first column: there the second night had 108 driver starts
for 40 jobs, and the first 83. The first three columns also differ by the other parts of the engine, so only their write requests belong to this change. The last two differ by one commit.

| | Before, 3faf3d6b, first night | Grants, 7497a866 | Write streams, 25ff644f | Larger blocks |
|---|---|---|---|---|
| `RequestQuota` or `RequestGrant` | 6,311 | 283 | 285 | 444 |
| `StoreBlock`, from drivers | 12,480 | 3,805 | 3,669 | 2,359 |
| `StoreOutput`, from writers | 1,505 | 8,257 | 7,963 | 4,528 |
| `OpenWrite` | | 4,017 | 2,436 | 1,329 |
| `WritePages` | 3,622 | 5,246 | | |
| Read calls or streams | 47,749 | 20,563 | 19,721 | 13,022 |
| Block files | 13,041 | 12,712 | 12,485 | 8,277 |
| Fsyncs of blocks and of their directory | 14,466 | 22,025 | 20,247 | 12,028 |
| Messages sent | 562,000 | 211,000 | 197,000 | 158,000 |
| Workers' CPU seconds | 1,110 | 217 | 227 | 182 |

**Grants alone saved few messages.** They moved the copies from the driver to the writers, and added an `OpenWrite` per remote block. In `RequestBudgetTest` at 200 workers, where nothing else changed, the requests for
quotas, writes, copies and their reports fell from 2,534 to 2,265, and those that involve the driver from 1,617 to 524. Fsyncs rose. I did not separate the causes: the input's third replica came sooner at the same time,
and a load kept the small blocks of its first grant.

A block costs about ten messages and three files however it is written, so **the number of blocks is what counts.** A log of one night's 5,344 blocks showed that 3,982 were input:

- The three largest jobs wrote 2,155, at 3 to 5% of a machine's share each. Their cap started from a sample, and a task used its 32 remote ranges before it reported anything. Such a task now
  reports after filling its own machine, and waits one pass for the larger cap.
- The others wrote about 75 each. `RecordCap` leaves room for a block beside a plan of seven copies, which makes a block 29% of the share. A load stores at most three copies, so its blocks may now take half.

Together these left 1,955 input blocks; I did not time them apart. A block of a whole share would halve them again, but its copy needs an empty machine, and a skewed load leaves none.
The price of half a share: while the rounds of a job use nearly all that the cap allows, the repair of an input block can wait for room until they retire output.

A writer's fsync of its own replica then stopped passing through the network, which removes one call per local input block. I did not measure a night with it.

### 16 workers

`night-cost 16 --processes 1 --scale 0.02`, without a cap or warm-up, on 3 cores at a load average near 100. The commit of the grants alternated with its parent; it also made workers share one connection per pair.

| Workers' CPU seconds | Parent | Grants |
|---|---|---|
| First night | 72, 79, 82, 98, 75 | 88, 93, 98, 90, 84 |
| Third night | 26, 22, 25 | 18, 25, 17 |

The warm night is no slower. The cold one took a tenth more on average, with equal counts of messages, files and attempts, and I found no cause.

## Group commit is refuted for now

A Python loop on the same file system, three passes of 300 blocks of 32 KiB, took this CPU time per block:

| Storage | Microseconds |
|---|---|
| A file, without fsync | 236, 826, 197 |
| A file, its fsync and the directory's | 1,451, 2,036, 1,442 |
| An append to one file, and its fsync | 260, 203, 187 |

The last night had 6,079 durable and 2,198 other files. So segment files would save about 8 of its 182 CPU-seconds (derived; kernel threads and the hand-offs between Java threads are not included).
That does not justify a second durable format in which deleted blocks stay charged. Measure again if the night falls below 80 CPU-seconds, or on disks with slow fsyncs.

## Checks

`CapSimulationTest` parses what real workers write to simulated disks, and adds the limits of their running attempts' buffers. It samples at each write, and sees neither socket buffers nor what a task really holds within its limit.
With a ledger that ignores its charge, all 12 seeds fail; one machine held 25,731 records under a cap of 5,638. Its machines have one worker each. Shared machines run in the model-based simulation, with the real ledger and `ShareTable`.

Seed 391 of that simulation failed an accepted job at cb30244f, before this change. Eighteen input blocks were reloaded, all but one lost block returned, and that one kept the whole reload stored, so the result had no room.
A shortage now deletes the reloaded blocks that nothing needs.

## Not built

- **Collectors.** The night has 1,300 shuffle blocks. Copies and an assumed two scans of the input explain about 7,500 of its 13,022 read streams, so the rest costs about 7% of the messages (derived), and a collector adds a file and four messages per map task.
- **Larger shuffle blocks** would save about 300 files.
- **A limit on copies while cores are busy.** The deferral of up to 40 s is gone, so copies compete with the parser again. On real machines, [loading](loading.md) measured loads of 21 to 23 s with immediate copies and 9 to 14 s with deferred ones, and nights of 31 to 33 s against 25 to 38 s.
  I had no such machines, and the production night must decide whether a holder needs that limit.
