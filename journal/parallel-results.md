# Hashing and downloading a large result in parallel

## Problem

The production forest has 125M rows: 3.0 GB of CSV, stored in about 0.9 GB of pages. Its digest took 17 s and its download 22 s, of a night
of 185 s. Formatting and SHA-256 explain only about 6 s of the digest. The rest fits one connection of 70 MB/s, so reading had to become
parallel too. A paused or slow worker also held up a download, and a failure restarted it from the first byte.

## Digest

| Option | Decision |
|---|---|
| Ranges formatted by several threads of one task, each reading from another holder, and hashed in order | Chosen. Only SHA-256 is sequential, and the driver needs no change |
| Format on the holders and send text | Not built: 3.4 times the bytes into one machine |
| Pass the SHA-256 state from holder to holder | Not built: the JDK cannot export it, and its own code has the CPU's SHA instructions |

A thread's text buffer is off-heap and has a fixed size. A range that overflows it, such as one of long names, waits for its turn and then
streams into the hash, so memory does not depend on the rows.

## Download

The leader divides a table into row ranges of 4 MiB of CSV, and names the holders of each. Whole stored blocks would have kept the old
zero-copy path, but tie the API to the block layout, and did not cover tables that start inside a block. Workers now decode and encode
each range again, which works for any range and lets a download resume at any row.

The client waits for ranges in order. Only the range that it is waiting for is repeated elsewhere, so a slow link of the client's own
causes few duplicate requests.

16M rows (360 MB), 4 local workers of 3 cores with TLS, on an idle 32-core machine. Each cell is the median and range of three runs that
alternated with the release. Loopback hides the gain from several connections.

| Step | Release | Parallel |
|---|---|---|
| Last round to publication, second job of a cluster | 0.82 s (0.79-1.01) | 0.30 s (0.30-0.32) |
| Publication to the exit of `run`, second job | 1.31 s (1.30-1.69) | 1.01 s (0.91-1.03) |
| `result` as CSV, with the start of the process | 2.25 s (2.15-2.56) | 1.73 s (1.68-1.75) |
| `result` as Parquet, which the release did not check | 3.01 s (2.95-3.29) | 2.32 s (2.18-2.39) |

A cold `result` process now uses about 6.3 CPU-seconds in place of 4.0.

On 160 real machines, one production night at 596541e took 5.0 s for the digest and 6.4 s for the download, against 17 s and 22 s before.

Hashing the prefix's forest, which is 97% of the result, during the filter round could hide up to those 5 s. It was built later; see early-digest.md. I expected it to need final runs
in `Step`, a stage beside the rounds, and a SHA-256 state that can move between tasks, as Bouncy Castle's can. The result's third replica is
written in the same 5 s, so it would have to start early too.

## What I got wrong

- **The disk was not the limit.** I planned for 14 s of writing. On a real 8-core client, 3.1 GB took 16.2 s buffered with fsync, 2.8 s with
  `O_DIRECT` and 2.0 s with four direct writers; see page-cache.md. The local machine showed no difference (761 against 673 MB/s).
- **Page buffers reached the old generation.** They live for several young collections. Eight downloads in one process grew the heap to
  2.5 GB with 3.1 s of pauses. Reusing them gave 1.2 GB and 1.6 s, on a busy machine. The rest is each download's own pool.
- **Formatting in every request thread** also counted a cold compiler's time as a slow worker's. Requests now end before formatting, which
  four threads do. I could not separate the CPU gain from the noise.
- **Parquet from the worker.** My first fix for unchecked Parquet had the worker hash the rows as CSV and append a trailer. That stays for
  Python, which cannot format numbers fast enough. It uses one connection, so Java now writes Parquet from page streams; the files are
  identical.
- **Chunked responses.** The JDK's server sends a body of unknown length as TLS records of 4 KiB. The table has Python's wall and CPU seconds
  for 353 MB on a busy machine. CSV ranges are therefore formatted twice, the first time to learn their length. Page streams stay chunked,
  because they have a third of the bytes.

| Python download | Wall | CPU |
|---|---|---|
| One stream with a length | 1.5-2.1 | 1.1-1.3 |
| 8 chunked ranges | 4.9-5.8 | 6.4-7.6 |
| 4 chunked ranges | 3.4 | 4.7 |
| 8 ranges with lengths | 2.3-3.3 | 3.7-4.4 |
| **4 ranges with lengths** | 2.0 | 2.6 |

So Python gains nothing on loopback. Ranges were kept because they leave a slow worker, and use four connections on a real network.

A bug in that second pass exposed an older one. `HttpExchange.close` swallows an `IOException` and closes the socket, but the server keeps
counting the connection. After 466 such responses a worker accepted no connection until its restart. A client that disconnects just before
the last flush takes the same path. The endpoint now closes the response body itself, so that the server sees the failure.

## Submitting in order

On 16 real machines the largest job started loading after 1.5 s when it was submitted first, and after 3.6-4.8 s otherwise: 40 concurrent TLS
handshakes saturated a leader of one core. `batch` now submits the first job alone and the others four at a time. One long poll for a whole
batch would save the handshakes too, and was not built.

## Segments on 160 machines

With four segments and 24 open requests, the production forest's download took 5.5 s, and no holder sent more than 37 MB/s. The client's counters were lost. Locally a warm client needs about 7.5 CPU-s for 100M rows,
and direct writes of 2 GiB take 1.5 to 1.7 s, or 1.1 to 1.6 s into a file of the final length, so neither explains it. My guess is the latency of holders that each serve about 25 ranges with cold code.
The client now opens up to 8 segments and 64 requests. On 4 shared cores and loopback that takes a tenth more CPU time and gains nothing. The kernel here has no `netem`, so I could not add a round trip.
On 160 other machines the download then kept the client busy for about 3 s in each of three nights, by its per-second counters, with 6 of 8 cores and 1.3 GB/s of writes at the peak. The old client did not run there.
