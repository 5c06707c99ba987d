# The cost of a worker's start

## Problem

A worker of 256 MiB spent about 35 CPU-seconds on its warm-up. 1,000 workers on 375 cores can start in 45 s only with 12 to 17. Without a warm-up, as in a local cluster with more workers than cores,
the first night pays instead: 20 CPU-seconds per worker against 6 in the second night.

All figures are CPU-seconds of one worker with TLS, one core and its own JVM, from single runs. The machine's load average was 25 to 180, and one configuration took from 12.5 to 18 at different times.
So only variants that ran at the same time are compared.

## The profile

I expected class loading. In a `perf` profile of 8 cold workers through a small night, the interpreter had 16% of the samples, and the two compilers 22%. **Another 14% matched method names against patterns.**
If any method has a `CompileThresholdScaling`, the JVM looks that option up whenever a counter overflows, and converts the class name to a string for each prefix pattern.
There were 27 such patterns, and a scale of 0.01 makes a counter overflow on nearly every call.

| Thresholds | Start | First night | Second night | Whole warm-up |
|---|---|---|---|---|
| 27 patterns; C1 after 3,000 calls | 2.8 | 19.5 | 7.0 | 43.6 |
| Two patterns at 0.05 | 1.9 | 16.9 | 7.3 | |
| None; C1 after 3,000 calls | 1.8 | 16.8 | 5.7 | |
| None; C1 after 600 calls | | | | 37.1 |
| **None; C1 after 200 calls, the JVM's default** | 2.1 | 14.8 | 6.3 | 32.1 |

The patterns had meanwhile been cut to 16, with rarer overflows. Against that version, the first night took 13.5 instead of 16.5 and the second 4.6 instead of 4.5.
After a warm-up both fill 12 of the code cache's 16 MiB, and `VmHWM` is 214 instead of 218 MiB. The hour of mixed jobs of [bug 46](bugs/memory/bug-46-resident-memory.md) was not repeated.

## Without a gain that I could show

| Option | Result |
|---|---|
| A class data archive of 44 MB with linked classes, and without relocation | The start took 2.0 instead of about 3, and the first night 14.7 against 12.5 and 18 at other times. `VmHWM` was no higher. A dump costs 5 CPU-seconds and a training run, so a machine's first start would not gain. It may pay for restarts |
| Only C1 | The second night took 10.8 instead of about 5.7 |
| Lower thresholds for C2 | C2 took 8.8 instead of 6 to 7.5 in the warm-up, and the last pass was no faster |
| Native reflection | 864 generated lambda forms instead of about 1,900, but the first pass took 19.0 instead of 18.2 |

## A warm-up that ends on time

The first pass takes 16 to 22 CPU-seconds, and each further one about 5. A fixed shorter warm-up would slow the first night of a cluster whose cores are idle anyway.
So the warm-up starts no job after 30 s of wall time, generates an input only when it is used, and makes 160 instead of 600 handshakes. Only its first four jobs always run.

| | Before | After |
|---|---|---|
| A core of its own | 38.9; 80 jobs | 31.9; 60 jobs |
| Three workers on one core | Up to 240 s for the first pass | 13.8, and 0.5 for the launcher; 8 jobs in 38 s |

A third of a core is slightly less than 1,000 workers have on 375 cores, so I extrapolate that they meet the 45 s.

**A shorter warm-up costs the first night.** Three workers on 3 cores of the busy machine ran a night of 0.7 GB, one version after the other:

| | Start | Its wall time, s | First night | Second night |
|---|---|---|---|---|
| Before | 42.5 | 68 | 5.3 | 5.2 |
| After | 29.8 | 36 | 7.6 | 5.6 |

Both first nights took 12 s. On an idle machine more of the warm-up fits into the 30 s; that was not measured.

## Workers that do little

16 workers shared 3 cores for a night of 0.2 GB. Neither run replaced a driver.

| | Start | Its wall time, s | First night | Its wall time, s | Second night |
|---|---|---|---|---|---|
| No warm-up, the default of such a local cluster | 2.0 | 13 | 5.8 | 36 | 1.8 |
| The four required jobs | 13.9 | 81 | 3.7 | 25 | 1.4 |

The warm-up spends 12 CPU-seconds to save 2, so `cluster up` still omits it there. Extrapolated to 200 workers on 16 cores, the first night takes 50 s more than the second without it, and 30 s more with it.
**The target of 5 times the night on 16 workers, about 55 s, is therefore probably missed.** It was not measured. A class data archive that all workers of a local cluster share is the next thing to try.

## Later measurements

On an idle but slower machine only half of the warm-up fitted into 30 s, so a worker with a core of its own now has 60 s. The class data archive gained too little.
[night-cold-code](night-cold-code.md) has both, and the nights on 200 workers.
