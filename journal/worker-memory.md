# A worker's memory budget

## Problem

The first division of 256 MiB was a 116 MiB pool, a 40 MiB heap and a 100 MiB reserve, guessed from a prototype with one
transport and no algorithms. A 1 GB night peaked at 187-235 MiB, which looked safe. It was not: pool pages become
resident on first use, and that night uses about half of them.

## Method

A temporary change filled the pool at start, so that `VmHWM` shows the worst case. The table gives the range over the
workers of one run. The machine was heavily loaded by other work.

| Configuration | Pool | Night, workers | Plaintext | TLS |
|---|---|---|---|---|
| First division | 116 | 10 GB, 8 | | 281-292; 281-298 |
| 36 MiB heap, no class archive, less inlining | 116 | three of 1 GB, 4 | 260-265 | 267-275 |
| Smaller pool | 96, or 84 with TLS | 10 GB, 8 | 235-257 | 238-259 |
| At most 20 MiB per compilation | 96, or 84 with TLS | 10 GB, 8 | 233-246 | 236-248 |

The changes of the second row were measured only together. Native memory tracking with TLS showed, in MiB: heap 40, code
25, metaspace and classes 22, class archive 14, stacks 8, buffers 7, and a compiler peak of 26-30; `libjvm.so` adds 17.
The largest compilations were the JDK's TLS record ciphers, its elliptic curve addition and its method handle generator.

The third row's spread of 20 MiB came from single large compilations. With the limit, 7-9 compilations per night stopped,
over all 8 workers. Those methods keep their C1 code. With TLS, `EdgeSorter.splitRange` was among them on 3 workers.
Turning recursive inlining off did not cure that: it still stopped on 1 worker, in a run that peaked at 233-247 MiB.
What the stopped compilations cost in speed was not measured.

## Decision

Task memory is 90 MiB, or 78 with TLS. Plans for 4M sparse ids need 50-71 MiB. Not measured: the overhead with 1,000
peers, and on workers with many cores.

## Parquet from S3 over HTTPS

In the runs of s3-input.md, a TLS worker reached 256.3 MiB. Native memory tracking showed that Parquet and S3 added 6 MiB of code and 4 MiB of class metadata,
and touched 8 MiB more of the pool. The table has the VmHWM of 6 workers after successive nights, in one run per row, with tracking on.

| Configuration | Local CSV | Local Parquet | Then both from S3 |
|---|---|---|---|
| Before | 231-237 | 238-248 | 251-256 |
| 10 stack shadow pages, not 20. Stacks fell from 14.6 to 9.5 MiB | 227-236 | 231-241 | 243-256 |
| Also default thresholds and no C2 for HTTPS, S3 and Thrift code | 219-226 | 221-239 | 239-252 |

That left too little slack, so a worker that can read from S3 also moves 8 MiB from its tasks to the reserve. With TLS it then has 64 MiB for tasks, which is less than
the largest plans above need. The runs with faults then peaked at 248 MiB. S3 on a large fleet, where connections take more memory, was not measured.

## A mixed load for an hour

At 8a89c63, workers passed 256 MiB after an hour of mixed jobs. Native memory tracking found no leak: compiled code and class metadata
grow as more job types and formats run, and one compilation then adds 8 to 14 MiB for a moment.

| Configuration | Peak VmHWM in KiB; the limit is 262,144 |
|---|---|
| As above, with tracking on | 261,428 |
| A code cache of 20 MiB, and 84 MiB for tasks | 254,140 |
| Also no transparent huge pages under 512 MiB, and 82 MiB for tasks; one hour | 251,160 |
| The same with TLS, and 68 MiB for tasks; 10 minutes | 253,788 |

Task memory is now 82 MiB, or 68 with TLS. The hour was measured at commit 56ee7be. An hour with TLS was not measured.

## The slack after the engine's rebuild

At 400cda44, ten minutes of [bug 46's load](bugs/memory/bug-46-resident-memory.md) with TLS and 4 cores took a worker to 258,296 of 262,144 KiB, which left 1.5%.
Native memory tracking, `smaps` and a heap dump divided a worker as follows after three minutes.

| Part | MiB | Note |
|---|---|---|
| Heap and task memory | 52 and 50 | Both wholly resident |
| Class metadata | 46 | 8,700 classes, of which 2,900 are generated, and about 12,000 method profiles |
| Mapped files | 24 | `libjvm.so` has 18 |
| Compiled code and its tables | 18 | |
| Native buffers | 18 | 10 and 4 in two shared pools or download slots, 2.5 for input reads, 1.5 for sockets |
| Stacks | 11 | 160 threads, of which 52 waited for fsyncs |
| Symbols and other JVM tables | 13 | |
| Free space in the C heap | 5 | Only whole pages are returned |
| Compilations | up to 13, briefly | They set the peak |

**Wrong guess.** I expected the stream and read-ahead buffers to be the cause. All native buffers together are 18 MiB, and there is no leak: the excess was many parts of 1 to 4 MiB.

| Change | Saving in MiB, from one pair of runs |
|---|---|
| Input reads and downloads borrow from `BufferPool`, instead of keeping two pools of their own | About 3.5, with the buffers of the threads below |
| A file waits for its directory's sync without a thread | About 3, in the stacks of 40 threads |
| Concatenation without `invokedynamic`, and no tables of local variables | About 1.5 together |
| Under 512 MiB: reflection without generated classes | About 2.5 |
| Under 512 MiB: glibc maps chunks from 30,000 bytes on separately, and has no thread caches | About 3; derived from the resident size of a run with both |
| Under 512 MiB: `JvmImagePages` unmaps what only the JVM's start has read | 4 |

The last saving is in clean file pages. It lowers `VmHWM`, but gives a container nothing, which could already reclaim them. For the same reason, a container has the remaining 20 MiB of such pages for socket buffers beside the slack below.
The heap and task memory are unchanged. Without tables of local variables, the message of a `NullPointerException` no longer names one.

Highest `VmHWM` in KiB of two TLS workers under that load. Except in the first row, two clusters shared 3 cores of an overloaded machine.

| Changes | Cores | Minutes | Jobs | Workers | Slack |
|---|---|---|---|---|---|
| None, at 400cda44 | 4 | 10 | 3,007 | Up to 258,296 | 1.5% |
| All but `JvmImagePages`, at a523854b | 1 | 60 | 5,470 | 253,316; 252,964 | 3.4% |
| The same | 4 | 52 | 4,526 | 246,772; 249,252 | 4.9% |
| All, near 50307653 | 1 | 42 | 3,684 | 248,020; 247,768 | 5.4% |
| All, at 4c7f148a | 4 | 25 | 1,788 | 242,356; 239,136 | 7.5% |

The first row is an earlier run, with three times the rate of jobs. The second row grew by 0.7 MB after its 42nd minute. An hour with all changes, plaintext and S3 were not measured.

The reflection and glibc settings cost no measurable time. Two clusters of two TLS workers ran three nights at scale 0.05 at the same time, three times, without comparing results.
Their workers took 69.4, 73.4 and 69.2 CPU-seconds with the settings, and 70.9, 75.5 and 71.5 without. The other changes were not timed.

**The refusals** were all `MEMORY_LIMIT_EXCEEDED`, and correct. One input has 2.4 million sparse ids, whose matching needs 70 MiB of task memory. These workers have 44 with 4 cores, and 68 with one.

## An hour on the finished engine

At e5b07db2, an hour of the same load with TLS and 4 cores per worker ran 7,314 jobs, on 6 cores that other tests shared. Another 27 were refused. The workers peaked at 246,712 and 244,592 KiB, which leaves 5.9%,
and the coordinator at 222,736. Ten minutes without TLS reached 239,044 KiB.
At 4735776a, ten minutes reached 243,472 KiB with TLS and 245,552 without.

## An hour with tables, JSON Lines and many parts

At 5993ca0e, the same load also read Delta tables of 10 and 500 files, an Iceberg table, three JSON Lines files, and inputs of 600 CSV and 600 Parquet parts.
Each cluster had two workers with `--cores 4`, and ran for an hour on 2 cores that builds shared.

| | Jobs | Workers' highest `VmHWM`, KiB | Slack | Coordinator |
|---|---|---|---|---|
| Without TLS | 8,593 | 252,732; 252,892 | 3.5% | 193,484 |
| With TLS | 7,221 | 250,492; 249,332 | 4.4% | 224,260 |

No node exited. Another 52 jobs were the correct refusals described above. Without TLS, the peak grew by 1 MB in the second half hour, so a longer run may leave less.
