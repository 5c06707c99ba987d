# The night's tail in release 5.0.0

## Questions that one machine cannot answer

[Where the time goes](where-the-time-goes.md) has the method and the earlier tables. The fixes of bugs 501 to 756 changed listing, replication and every heap reservation, and have run on one machine only.

1. What do the production night, with and without faults, and the 46 GB night on 1,000 workers take after those fixes, and what do the slowest machines and the drivers do meanwhile? The production input needs the disks of 160 machines, and 1,000 workers need 125 of them. Six machines first test the scripts.
2. What do the changes to the merge, the slow machines' work and the recovery gain? They depend on the cost of a byte and on machines of different speeds, which one machine lacks. 33 machines with a fifth of the night have production's load per machine; its forest gets all 125M vertices, so the merge and the download have their full size. The same machines run 264 small workers, which is enough for relays.
3. Are the targets met at full size, alternating with release 4.0.0 on the same machines? The merge has ten ranges only on 160 machines. On the same cluster: do 1,000 workers survive ten nights at once, and what does a cut rack cost them?

## Before the changes: commit b6e0910d

One cluster, one run each. The forest had the separate solver's SHA-256.

| Night | Seconds | What decided it |
|---|---|---|
| Production, healthy | 43.2 | The load's 50%, 90% and end came at 9.2, 12.2 and 17.2 s. The prefix merge took 14.2 s while 83% of the cores had no task. The forest was accepted at 28.8 s |
| The same with faults | 54.1 | The restarted driver host loaded until 24.3 s, and the first scan waited for the rack until 32.6 s |
| 46 GB on 1,000 workers | 30.7, 23.1, 20.0 | 4,260 CPU-s in the third, of which a third computed |
| The same with faults | 30.8 | The largest job was accepted after 17.8 instead of 9.4 s |

The work followed those seconds:

| Subject | Entry | Its gain |
|---|---|---|
| The prefix merge | [msf-bitmap-joins](msf-bitmap-joins.md) | The stage takes 10.4 s in the median of six nights, against 13.5 in release 4.0.0 and 14.2 and 13.4 at b6e0910d on other machines |
| Slow machines | [slow-machines](slow-machines.md) | From the last load to the first scan: 0.2 to 0.8 s instead of 1.4. Nothing that shows in a whole night |
| Failovers and restarts | [fault-time](fault-time.md) | The restarted driver host is no longer the last to load, which had cost about 7 s |
| Small workers | [interleaved-loads](interleaved-loads.md), [tight-cap-round-trips](tight-cap-round-trips.md) | 31 to 35 GiB sent instead of 44, and 8% less CPU time in one night each. **No shorter night** than at b6e0910d, whose machines lost half as much time to other tenants |
| CPU time per task | [night-cpu](night-cpu.md) | None |

The full-size runs have all changes at once. The entries isolate a change only by its own counter or stage, because equal nights on these machines differ by more than any of them gains.

## Against release 4.0.0

[Benchmarks](../docs/benchmarks.md) has the times, and [Where the time goes](where-the-time-goes.md#table-at-commits-68e01432-and-3742da7a) the phases. **The production night is not measurably faster, and the night on 1,000 workers is 1.46 times as fast instead of 2.5.** The latter gain is mostly that of 4dc3f606.

My mistake was the order of the work. The earlier table said that the acceptance would decide the night once the merge was shorter. I still gave the merge as much effort, because on the first cluster the acceptance came 10 s before the result.
On the second cluster it came at 39 to 55 s in both versions. In all three healthy nights the new version finished its rounds, and then waited 7.0, 7.7 and 8.8 s for the copies of its slowest machines. The release waited 2 s at most.

| Healthy nights, in their order | Load ends | Prefix merge takes | Rounds end | Forest accepted | Night |
|---|---|---|---|---|---|
| 4.0.0 | About 20 | 13.2 | About 41 | 42.5 | 50.5 |
| 68e01432 | 16.3 | 11.9 | 34.8 | 41.8 | 45.0 |
| 4.0.0 | About 15 | 13.9 | About 41 | 44.3 | 47.5 |
| 68e01432 | 15.5 | 9.3 | 32.5 | 40.2 | 43.3 |
| 4.0.0 | About 17 | 13.7 | About 39 | 38.8 | 43.0 |
| 68e01432 | 26.7 | 10.6 | 46.0 | 54.8 | 59.1 |

The release's steps are from `explain`, because it logs no attempts. In the last night one machine lost 53% of its time, and needed 4.7 s per load task against a median of 0.9. Three runs cannot exclude that a change also delays the copies.

With faults, the new version's second night had a fourth one by chance: the successor driver was in the rack that failed. That rack then repeated its finished loads, which is [bug 941](bugs/waits/bug-941-restarted-rack-repeats-its-load.md).
The nights with faults deferred a driver's copies more widely than the final code does ([fault-time](fault-time.md)), and were not repeated.

### Is the slow machines' rate ours?

The last senders ran at 50 to 80 MB/s, with 35 to 70% of their time stolen and 10 to 40% idle. They lose more time while they only send than while they parse, which suggests that the host is slow to wake an idle core.
So every machine sent plain TCP to three neighbors for 2.5 s, without Winnow, TLS or a disk. 131 of the 160 exceeded 260 MB/s. The slowest five reached 69, 100, 107, 129 and 134 MB/s, with the same shares of stolen and idle time.
Three of the machines that had delayed the acceptance reached 107, 129 and 165 MB/s. Winnow therefore gets about half of such a machine's plain rate, and its 1.4 GB would take 9 to 20 s even so. The copies' window is up to 24 MiB, which rules out round trips.

## What stands in the way

| Obstacle | Measurement | What would remove it |
|---|---|---|
| The slowest machine has the only copy of its parts, and must send a replica of them before the acceptance | It loads until 15 to 27 s, against a median of 8, and then sends for 25 to 28 s. Plain TCP is twice as fast there | A source with two copies, or fewer bytes per edge. A copy path with fewer thread switches might gain up to half |
| A rack that fails before its copies are sent | The first scan waited 6 and 13 s for its return | The same second copy of the source |
| The highest range of the prefix receives 1.75 GB | 9 ns of CPU time per byte, or over 5 of its 9 s | More cores, or a smaller prefix, for about 1 s |
| One client downloads 3 GB | 3 to 4 s | S3 output |
| 1,000 JVMs on 375 cores | 3,900 CPU-s are 12 s of the cores that were not stolen. Compilers and control threads take 40% of it | Fewer, larger workers |
| Every job waits for its listing, and then for its slowest load | 2.9 s, and 5.1 s from the load's 90% to its end | Calling a late worker sooner; duplicates of a slow host's loads on the other copy |
