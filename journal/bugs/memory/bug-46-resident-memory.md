# Bug 46: Workers of 256 MiB exceed their budget

Found by the model tester of the stress area.

## Symptom

Under mixed jobs from 16 clients and 60 slow downloads, `VmHWM` passed 262,144 KiB. With 4 cores and native memory tracking, it reached 264,472 KiB after 6 minutes.

## Cause

Native memory tracking and `smaps` showed no leak. The steady size was 242,000 to 254,000 KiB, and these parts came on top of each other:

| Part | Measured |
|---|---|
| Compilations | 14.6 MB for one, under a limit of 12 MiB. With 4 cores two ran at once, for 25 MB |
| Compiled code | 23 MB without TLS, of which 30% is outside the code cache. The cache could still grow to 20 to 28 MiB |
| The parallel collector, from 3 cores | 12 MB of queues, which become resident as they are used |
| Huge pages, without TLS | The code cache was resident in steps of 2 MiB |

The earlier correction enlarged the reserve, and a later change spent that on huge pages and faster C1 code (first-night.md).

## Fix

Every worker under 512 MiB now has the serial collector, no huge pages for the JVM, compact C1 code, a code cache of 16 MiB, and one C2 thread with a limit of 7 MiB per compilation.
Larger workers have one compiler thread per 512 MiB of task memory, at least 2, and a smaller code cache and limit per compilation than before. A coordinator of 256 MiB has a code cache of 24 instead of
32 MiB, and 10 MiB per compilation.

Task memory and the heap are unchanged, so every plan of 2.0.0 still fits its workers.

## Tests

`MemoryBudgetTest.boundsTheJvmOfASmallWorkerWithoutTakingTaskMemory` only pins the options, because the excess takes minutes of load. All four cases fail with the earlier options.
The script's load then ran for an hour in each configuration, on a machine that other work overloaded. No node exited. The table has the highest `VmHWM` in KiB, of 262,144.

| Cores | TLS | Jobs | Workers | Coordinator |
|---|---|---|---|---|
| 1 | No | 4,186 | 247,424 | 183,364 |
| 4 | No | 5,089 | 242,748 | 186,472 |
| 1 | Yes | 4,270 | 248,296 | 218,800 |
| 4 | Yes | 4,519 | 244,508 | 221,060 |

At commit 09f19821, the same four hours ran 8,579 to 10,411 jobs each. The workers reached 250,208, 245,928, 250,676 and 246,944 KiB, and no node exited.

Workers of 512 MiB with 8 cores and TLS reached 504,732 of 524,288 KiB in 25 minutes. A matching of 4M sparse ids and 12M edges succeeds at 256 MiB with TLS. Workers with S3 were not measured.

## Cost

About 15 methods that C2 compiled within 12 MiB keep their C1 code. Three nights at scale 0.5 on 8 plaintext workers took 18.3 instead of 17.5 s, as medians of 3 runs whose ranges overlap.
The whole runs, with the warm-up, took 4.6% more CPU time.
