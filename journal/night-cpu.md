# CPU time per task and message

## Problem

The 10 GB night keeps all cores busy, and a warm night on 1,000 workers of 256 MiB takes 3,370 CPU-seconds for 46 GB. I looked for any cost above 2% that could be removed.
Local figures are from 4 cores of a Xeon (family 6, model 207) whose other cores were busy. No run used the reference checkers.

## Method

One cluster took 31.6 to 41.7 CPU-seconds for a second night with similar options. **Clusters that run the same night at the same time on the same cores agree within about 2%,** so the comparisons below were made that way, once each.
Their nights are two to four times longer, which overstates the costs that depend on time, such as heartbeats.

## Profile of b6e0910d

`perf` samples were assigned to tiers by `jcmd Compiler.codelist`. The warm workers are 4 with a warm-up, in the second night at scale 0.3. The cold ones are 12 without a warm-up, with TLS and `worker://` parts, in the third night at scale 0.04.

| Workers' CPU-s | Warm | Cold |
|---|---|---|
| C2 code | 21.6 | 5.7 |
| C1 code with profiling; without | 4.1; 1.1 | 7.2; 1.1 |
| Interpreter, adapters and stubs | 5.1 | 6.6 |
| Compilers, garbage collection and the JVM's runtime | 3.4 | 10.1 |
| Operating system | 5.7 | 4.3 |

The cold cluster resembles the 1,000 workers, whose third night had these CPU-seconds by thread: tasks 872, **compilers 840**, input calls 283, the two event loops 285, probes 97 and garbage collection 94.
On the cold cluster, over 80% of C2's time went to kernels, and no method had more than 2.5% of it. On the warm one only the k-means distance kernel exceeds 2%, with 4% ([kmeans-scans](kmeans-scans.md)).

Cancelled attempts cost little. Of 826 attempts in a night on 16 workers, 117 were cancelled, but only 9 of those had started. That night sent 41,600 messages and 2.3 GB, against 46,900 and 2.9 GB in release 4.0.0.

## Change

A scan of a directory looked up each entry three times, and now does so once. Listing 8,000 cached parts took a cold client's thread 503 instead of 514 ms, which is within the noise. A network file system was not measured.

## Compiler options that failed

`Tier3DelayOn=0` with `Tier2InvokeNotifyFreqLog=14` and `Tier2BackedgeNotifyFreqLog=16` makes C1 omit the profiling code while C2 has a queued method, which applied to a third of the methods. The table calls that deferred profiling.
Each cell has the workers' CPU-seconds with the default options, and then with the variant.

| Variant | Workers | First night | Later nights |
|---|---|---|---|
| Deferred profiling, with `Tier3DelayOff=0` | Warm | 44.7, 44.0 | 38.3, 37.8 |
| The same | 6 cold, without TLS | 61.5, 58.9 | 50.2, 48.6 |
| The same with C1's default inlining | Warm | 44.7, 43.8 | 38.3, 36.9 |
| The same | 6 cold, without TLS | 61.5, 60.3 | 50.2, 49.8 |
| Deferred profiling | 6 cold | 93.4, 91.4 | 80.9, 80.9 |
| Also C1 after 60 calls, and `SweeperThreshold=40` for fewer full collections | 6 cold | 93.4, 88.0 | 80.9, 75.7 |
| The same | Warm, with TLS | 47.5, 43.9 | 38.7, 38.1 |
| Deferred profiling, that threshold, `LoopMaxUnroll=4`, and no `OptoRegScheduling` or `UseProfiledLoopPredicate` | 6 cold | 93.4, 97.1 | 80.9, 90.9 |

I was about to keep the variant with 60 calls. **But these variants slow the mixed load of [bug 46](bugs/memory/bug-46-resident-memory.md),** which has Parquet, compressed input and string ids. Two workers with TLS ran it beside two with the default options:

| Variant | Seconds | Finished jobs: default, variant | Highest `VmHWM`, KiB: default, variant |
|---|---|---|---|
| With 60 calls and `SweeperThreshold=40` | 420 | 799, 741 | 245,220, 248,708 |
| Deferred profiling, with `Tier3DelayOff=0` | 360 | 777, 671 | 244,468, 244,596 |
| The same, started in the other order | 300 | 574, 490 | 243,132, 242,944 |
| Only C1 after 60 calls | 300 | 550, 510 | 243,216, 247,416 |

Presumably C2 compiles some kernels before their callees have a profile, and a fuller code cache raises C1's thresholds: after two nights it held 13.4 instead of 12.4 MiB.
Neither cause was confirmed, and two equal clusters were not compared under that load. A night alone cannot judge a compiler option.

## Without a gain

| Attempt | Result |
|---|---|
| `TcpCounters` keeps each connection's hosts, for 2 instead of 5 system calls | A sample of 250 connections took 2.2 to 2.5 instead of 2.8 to 3.0 ms. Extrapolated, that is 5 of the probe threads' 97 CPU-seconds, which I had attributed to it. Dropped |
| The client measures its offers on their listing threads | With 930 parts, a batch reached the log after 0.12 s either way |

## Left

- Half of the garbage collector's time goes to full collections that the growth of the code cache starts.
- The coordinators' probes of each other and their supervisor threads take about 0.15 of a core, and the ticks of waiting drivers an estimated 0.1.
