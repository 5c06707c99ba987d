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
