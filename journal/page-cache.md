# The page cache during loading

## Problem

On machines of 3 cores, loading spent 60-70% of all CPU time in the kernel and 17% in the parser. A client wrote 3.1 GB through the page cache
in 16.2 s, but in 2.8 s with `O_DIRECT`. So the disks were not the limit, as the earlier rates of 217-413 MB/s had suggested. These virtual machines
return free memory to their host, and the first touch of a page then costs about 3 CPU-seconds per GB. Loading touched 9 GB per machine.

## Options

Three processes on each of four such machines, with a cold cache. The cells give the range of system CPU-seconds, and then of wall seconds.

| Method | Read 3.1 GB | Write 2 GB as 8 MiB files with fsync |
|---|---|---|
| Buffered | 4.0-6.4; 2.6-3.5 | 6.7-8.4; 2.8-3.7 |
| Buffered, then `POSIX_FADV_DONTNEED` | **0.3-0.8; 0.6-1.5** | **0.7-1.3; 0.7-1.4** |
| `RWF_DONTCACHE` (needs Linux 6.14) | 1.6-2.7; 1.2-3.0 | 0.7-1.2; 0.7-1.4 |
| `O_DIRECT`, 256 KiB | 0.9-1.3; 1.5-3.6 | 0.5-1.2; 1.1-2.2 |
| `O_DIRECT`, 1 MiB | 0.3-0.6; 1.3-3.8 | 0.2-0.8; 0.8-2.2 |

The reads ran in the order of the table, so the later ones may have profited from the host's cache. Eviction keeps the kernel's read-ahead, needs
no aligned buffers and works on every kernel, so it was chosen for both directions.

Evicting a source that other programs had cached would harm them, and repeated jobs on one file. So a reader first probes four random bytes with
`RWF_NOWAIT`, and evicts only a file that was not cached. `mincore` and `cachestat` do not answer for files that the process cannot write.

Copies are evicted once a worker holds more than 32 replicas of their job. Smaller jobs often read the second replica. This replaces the switch of
block-storage.md, whose local tests could not show the gain because that machine keeps its pages.

## Gain

A fifth of the production night on 32 machines, one run each with a cold cache: 57.8 s at 6820fc9, and 46.5 s at 996eaa2, which adds only this change.

Large workers later replaced most of these evictions with direct I/O; see direct-io.md.
