# Direct I/O for sources and copies

## Problem

On machines of 3 cores, a fifth of the production night took 53 CPU-s per machine. About 5 of them were in the page cache, although every large read and copy already
evicted its pages (page-cache.md):

| Thread | Kernel function | CPU-s per machine |
|---|---|---|
| Source reads | `_copy_to_iter` | 1.7 |
| Sending an evicted block | `_copy_to_iter`, `post_alloc_hook` | 2.0 |
| Receiving a copy | `init_pages_in_batches`, `post_alloc_hook` | 0.9 |

I first blamed the growth of the cache by first replicas, because a C program read a cold file with eviction for 0.10 to 0.14 ns per byte, against 0.04 to 0.11 with `O_DIRECT`.
That was wrong: first replicas were already evicted. A worker that loaded a cold file of 3 GB here took 0.5 ns per byte in `_copy_to_iter`, as on those machines. Presumably a busy
worker's read-ahead gets pages that the host has taken back, whereas the C program reused its own. I did not establish that.

## Design

| Path | How it bypasses the cache |
|---|---|
| A text split | `IsolatedSource` reads the next 1 or 2 MiB in the background, because a direct read has no read-ahead. `LocalFileSource` makes that read direct if its probe finds the file uncached |
| A copy that would be evicted after its fsync | `DirectAppender` collects 1 MiB. The last bytes of the file take an ordinary write |
| An evicted block that another worker reads | One direct read and one hand-off to the transport per credit of 1 MiB, instead of four of each |

After any failure the same bytes take the ordinary path, so only that path reports errors or discards a block. The background read runs on the abandonable threads, and keeps its buffer
while it hangs. A mount must now deliver 2 MiB instead of 512 KiB within the timeout of a call. Workers under 512 MiB have no memory for these buffers, and are unchanged.

Buffers of 2 MiB or more get huge pages. With them the C program took 0.044 and 0.066 ns per byte, and without them 0.100 and 0.111.

## What it gains by itself

A forest of 150M edges on 1M vertices was read from a cold file by two workers of 6 GiB with TLS, which shared 3 cores. The versions alternated, at load averages of 130 and more.
All results were equal, and one was verified. The figures are the workers' CPU ns per edge in five jobs after the first.

| Version | Jobs | Median | Median s |
|---|---|---|---|
| Release 3.0.0 | 98, 107, 99, 95, 105 | 99 | 6.71 |
| Before | 100, 99, 102, 109, 81 | 100 | 6.71 |
| Direct I/O | 90, 93, 89, 90, 73 | 90 | 6.07 |

In one profile of each, the input threads fell from 15.7 to 2.2 ns per edge, the sender from 6.4 to 5.0, and the receiver with its fsyncs from 5.2 to 4.6.
On separate machines, the kernel time of the three threads above is now 0.8, 1.1 and 0.7 s. That night had other changes too.

## Not built

- **First replicas.** Their allocations take about 0.2 s per machine, and a direct write would need a second buffer and a thread to keep the task from waiting.
- **Parquet on a disk.** Its columns advance together, so each would need a read in the background. A direct read without one would leave the core idle for about as long as it saves (derived).
- **Fewer copies in the transport.** A byte is copied five times in user space, mostly within the CPU cache. All of those take 0.7 s of a machine's 36.
