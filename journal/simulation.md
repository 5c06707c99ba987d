# Seeded simulation of the control plane

The driver had no tests, and real processes reach few interleavings. The simulation runs the real driver,
leader, catalog, epoch fences and block request order against models of everything else. A block is a
(stream key, offset, count) triple with an additive checksum, so a task costs the same for 10 records as
for 10 billion, and any wrong or mixed range changes the result.

All times below are from a shared, overloaded machine (load average 30 to 800 on 32 cores).

## Defects found

| Found by | Defect | Fix |
|---|---|---|
| Job does not end | A block replicated for the one machine that was up left the work list; its commit hung when a second returned | Recheck all blocks when machines return |
| Accepted job fails at the cap, 4 of the first 200 seeds | After a drain or restarts, no machine could take a replica | Rebalance, retire recomputed output, and finally run one stage at a time |
| Cap, 8 of the first 200 seeds | Upload chunks piled up on the few machines that were up | Charge chunks per machine |
| Cap | Rounds filled a machine before its chunks' deletion was confirmed. The first fix was undone by each repeated inventory. | Avoid the machine until then |
| Cap, with delayed messages | Attributed to a write that arrived after its block's deletion | Workers order stores and deletions by sequence number |
| Small disks | A task whose output exceeded one disk failed everywhere; copies alternated between the same full disks for ever; the input's third replica took space reserved for another job | Learn each disk's limit, rotate, and drop the third replica |
| Repair, 1 of 10,000 seeds | Three replicas on two machines counted as complete | Publish one replica per machine |
| Reading | Copies to a silent rack could use up the request limit for 60 s; a successor used a machine before all its workers had listed their blocks; one deferral disabled speculation for the rest of the job | Fixed without a failing seed |

Seeds 0 to 9,999 first passed, then showed 4 failures after the job generator and the driver had changed, so
rarer defects probably remain. After those fixes they pass again, in 111 s on 4 threads. Of 17,315 jobs,
16,405 succeeded, 128 lost every replica of an input, manifest or result block, and 782 were refused for
a reason that their scenario allows.

## Evidence that it can fail

Each mutation was applied alone, and run on seeds 0 to 499.

| Mutation | Failing seeds | Main check |
|---|---|---|
| The catalog ignores the epoch | 1 | A stale lease changed the job |
| Workers ignore the epoch | 0, then 12 | No outcome changed, so a direct check of accepted epochs was added |
| One replica suffices for input and round output | 490 | Fsynced machines at acceptance |
| No fsync of the input | 493 | The same |
| Two replicas of a result (seeds 0 to 99) | 88 | Fsynced machines at publication |
| The model's sample changes after a failover or restart | 228 | Wrong result in 213; `NONDETERMINISTIC_TASK` in 15 |
| A commit retires the input | 454 | Early deletion |
| Placement doubles the cap | 163 | Held records |
| The disk queue ignores other jobs | 24 | Jobs fail on full disks |

Fencing is thinly covered: a stale driver usually learns its fate from a worker or a heartbeat before it
reaches the log.

## Disk admission

A plan exists only after loading, and loading needs disk too. If loaded jobs kept their input while they
waited for the rest, they could fill the disks and all wait. A job that must queue therefore discards its
input and loads again once its whole plan is reserved. Reservations are log entries, so a new leader cannot
grant the same space twice.

## Large fleets

`ControlPlaneBenchmark`: six rounds, one map task per slot, 32 racks, fraction 0.02, and a driver failover in the
last reduce stage, where the retained heap is measured. One run each; the two large ones predate the last
fixes. CPU time includes JIT warm-up, and encoding and decoding the messages sent, but no sockets or TLS.
It does not advance the virtual clock. Block reads are not messages in the model.

| | 1,000 workers | 2,000 workers, 8 slots | 10,000 workers |
|---|---|---|---|
| Records; runs per stage | 1B; 100,000 | 30B; 992,000 | 10B; 200,000 |
| Tasks | 9,730 | 130,502 | 90,270 |
| Simulated time | 7.4 s | 52.5 s | 57.3 s |
| Driver CPU | 5.3 s | 75 s | 57 s |
| Per driver event: mean; maximum | 81 us; 0.5 s | 125 us; 5.1 s | 106 us; 8.7 s |
| Driver's retained heap | 13.5 MiB | 152 MiB | 79 MiB |
| Largest manifest | 0.45 MB | 4.6 MB | Two blocks of at most 1 MiB |
| Busiest node (the first driver's host) | 91,864 messages, 35 MB | 835,348, 335 MB | 767,802, 118 MB |
| Leader CPU; messages | 0.8 s; 16,781 | 6.4 s; 108,814 | 19.6 s; 133,937 |

| Change | Effect |
|---|---|
| Encode task inputs, drop committed run tables and old stage outputs | Heap at 1,000 workers: 49.5 to 23.6 MiB |
| Group and delta-encode the runs, rebuild the map output on demand | 23.6 to 13.4 MiB |
| Space passes in proportion to the tables that they scan | Replication scans at 2,000 workers: 47% to 7% of the driver's samples |
| Split manifests into blocks of 1 MiB | No 8 MiB limit on round and input manifests |

Remaining limits: choosing a worker scans the fleet for each task, and a stage is planned and launched in one
event, which blocks the other drivers of that host. Before hash lookups were removed from that scan, 10,000
workers with 30B records and 1M runs per stage did not finish in 10 minutes; that size was not run again.
A result's manifest is still a single message.

## The repeat after the last features

48 of seeds 0-9,999 failed, none of them among the 500 in CI. 47 came from a new refusal of uploads that cannot fit the
input fraction: it assumed rows of 2 bytes, and so refused small jobs that fit the cap's floor. It now assumes 16. In seed
5766, uploads too large for the disks each waited 300 s for their refusal, one after another. A blocked load is now refused
as soon as its upload and two replicas of its loaded part exceed the disks. All 10,000 seeds then passed.
