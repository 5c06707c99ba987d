# Reading sources: thread switches, Snappy and dictionaries

## Problem

A forest cost 1.4 to 1.7 times as much from Snappy Parquet as from CSV. In a profile of 48M edges written by pyarrow, the native Snappy decoder had 25% of the
nodes' CPU time, and the dictionary loop 11%. The library's native build calls even `MemCopy64` as a function. The loop called a helper with a `switch` per value, which
`InlineSmallCode=500` keeps from being inlined. From CSV, the input threads that protect a worker from a hung mount had 7%, apart from the switches that they cause in the tasks.

## Isolated reads

| Option | Verdict |
|---|---|
| Run the whole split on the abandonable thread | Not built. An abandoned split would unwind through code that uses task memory, and the scheduler watches the task's own thread |
| `preadv2` with `RWF_NOWAIT` on the task's thread | Not built. It helps only for cached pages, and the guarantee would depend on each file system's driver |
| Direct reads on local file system types | Not built. An attached input disk can hang too |
| Read ahead into a pooled direct buffer (**chosen**) | A quarter of the switches for text, and one copy less |

A source reads sequentially into a window that doubles up to 512 KiB. Parquet announces its column chunks, and gets a window for each of up to four.
The pool has one buffer per core and one more. A source without one uses 128 KiB of heap, as before. An abandoned read keeps its buffer until it returns.

In concurrent profiles of that forest, the input threads took 6.2 ns per edge before and 4.4 after; in a later pair, 7.1 and 4.1. About 2.5 of those are the kernel's copy. The whole job's gain is within the noise.

## Snappy

Thread CPU ns per row to read and parse 8M edges, with a small worker's JVM options. Each figure is the best of 6 passes, and the runs alternated on an overloaded machine.

| Decoder | Integer ids | Host names |
|---|---|---|
| The library's native one, and the old dictionary loop | 53, 67 | 219 |
| The library's Java one, and a loop per value size | 42, 48, 51, 55 | 221, 192, 195 |
| `SnappyDecoder`, with elements of up to 16 bytes in its fast loop | 37, 35 | **245** |
| `SnappyDecoder`, up to 64 bytes (**chosen**) | 35, 36 | 155, 154 |

A plain 64-bit id compresses to a literal of 3 bytes and a copy of 5, or to one copy, in no predictable order. With the input and output in one segment, both are the same
move, and the source is selected by a mask. Every access keeps its bounds check. The decoder still takes about 20 ns per row.

Two literals are almost never adjacent, so a later version decodes a literal that may be empty and then a copy in each step. That halves the steps for plain ids, and needs no selection of a source.
These are the same measure for other generated files, in three alternating runs:

| Snappy Parquet | One element per step | A literal and a copy (**chosen**) |
|---|---|---|
| Weighted edges | 18.9, 26.8, 20.6 | 18.0, 21.9, 24.0 |
| Unweighted edges | 21.7, 28.6, 22.5 | 15.8, 16.7, 21.8 |
| 2-D points | 24.6, 27.5, 31.7 | 18.0, 17.9, 24.6 |
| Weighted edges in row groups of 122,880 | 36.5, 39.3, 39.4 | 31.0, 23.3, 33.8 |
| Host names | 85, 91, 118 | 91, 86, 125 |

The first three files take 12, 7 and 12 ns as CSV, and 25, 26 and 28 ns with zstd, of which most is in libzstd. So Parquet still costs 1.5 to 4 times as much to decode as CSV, in half the bytes.
The next largest cost is the dictionary lookup, at 3 ns per value with dictionaries of 800 KB. Narrowing their entries to 4 bytes was not tried.

## Steps of one word

In a Snappy column of ids or short decimals, 98% of the steps have a literal of at most 6 bytes and a copy of at most 8. The loop took about 80 instructions per step, and two dependent loads to find the next one.
`decodeWords` takes the copy's tag from the word that has the literal, and has no inner loops. It takes 62 instructions. Text leaves it after a few steps, so the decoder then keeps to the general loop.

Reading 16M production edges took 28.4 and 27.6 ns per row before, and 21.9 and 22.8 after, in alternating runs. As CSV they take about 12. What remains is the decoder with 11 ns, and dictionary lookups with 2 to 5.
Edges with 6-digit ids take 20 ns with Snappy and 33 with zstd, of which over three quarters are in libzstd. Debian's and conda-forge's builds of it are within 16% of the bundled one.

## Longer reads

A worker with a large heap has read buffers of up to 4 MiB, and reads a column chunk up to its end at once. CPU ns per edge of the input threads and of the tasks' kernel time, in profiles of a Snappy forest:

| Buffer | Input threads | Tasks in the kernel |
|---|---|---|
| 512 KiB | 5.8, 6.8 | 7.5, 9.6 |
| 2 MiB | 4.3, 5.4 | 7.0, 7.0 |
| 8 MiB | 3.7, 3.5 | 6.0, 6.1 |

Cached text gained nothing from longer reads: the kernel's copy rose from 1.2 to 1.6 ns per edge, which cancels the saved switches. direct-io.md covers text that is not cached.

## Text in Snappy Parquet

The new loop made host names slower, although they do not use it. With only text in its profile, C2 turned the general loop's two inner loops into counted ones, whose range checks it prepares with about 60 instructions.
They now end on `!=`, which prevents that. Byte arrays are also copied through a `ByteBuffer`, because the workers do not inline `MemorySegment.copy`. Ns per row of 4M edges, in alternating runs on an overloaded machine:

| Version | Runs |
|---|---|
| Before `decodeWords` | 97, 125, 104 |
| With it | 135, 149, 171 |
| Also the `ByteBuffer` | 93, 100, 120 |
| Also `!=` | 93, 96, 103 |
