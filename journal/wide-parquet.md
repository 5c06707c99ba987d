# Wide Parquet, on local disks and on S3

## Problem

The reader advanced all columns together, so each needed a dictionary and a page at once. Writers make both about 1 MiB, and
the workspace is 64 MiB. Default files of pandas and polars were refused from about 43 columns. From S3, each column had its own
sequence of growing requests, and more than 32 columns evicted each other's connections.

## Options

| Option | Reads of the file | Why not, or why |
|---|---|---|
| Stream every page in small buffers | Once | A zstd stream needs its window, which is as large as the page, and dictionaries must be held whole. 768 columns would need over 768 MiB |
| Decode each column to a scratch file, then transpose | Once | One worker would store a whole row group, which is often the whole input. That breaks the input-fraction cap, and needs disk accounting |
| Decode a window of rows one column at a time | Once if the row group fits; else pages and dictionaries that span windows are read again | Chosen. It stays within the old workspace |

Only the last was built. Up to 8 columns still advance together, because that path has no transposition, handles strings, and
reads DuckDB's pages of 100 MB once. The window stores `FLOAT` in 4 bytes, which doubles its rows for embeddings. A window ends
with a page of the first column if it can, since columns of one type usually have the same page boundaries.

The cost is that a large page is decompressed once per window that it spans. A file with more than 8 columns, Snappy and
one page per chunk in a row group of many millions of rows was streamed once before, and is now slower. That case was not timed.

## S3

The reader announces its next ranges, and the S3 source requests several of them concurrently and leaves the bodies in the sockets.
Adjacent chunks are one range. PyArrow writes no page index by default, so the end of a window in each chunk is estimated from the
share of the first column's bytes that the window took, plus 2%.

Each row is `kmeans --k 1` on 4 workers of 256 MiB, against a loopback mock with 20 ms per request. Bytes are those that the mock
sent, divided by the file's size. The time is that of loading from S3, divided by that from the local file. The cores were shared
and busy, so the counts are exact and the times are only indications: one run for 8a89c63, and medians of three for the new reader.

| File, with default settings | 8a89c63: requests, bytes, time | New reader |
|---|---|---|
| pandas, 40,000 x 128 `DOUBLE` | 1,811, 6.87, 9.8 | 12, 1.01, 1.4 |
| pandas, 1M x 32 | 403, 2.25, 6.9 | 204, 1.02, 1.7 |
| polars, 1M x 32 | 1,048, 5.52, 17 | 18, 1.00, 1.6 |
| DuckDB, 1M x 32 | 309, 1.18, 8.0 | 18, 1.00, 1.7 |
| PyArrow, 1M x 32 in row groups of 20,000 | 86, 1.11, 1.2 | 43, 1.01, 2.2 |
| pandas, 200,000 x 50 | Refused | 112, 1.02, 2.2 |
| pandas, 10,000 x 768 `FLOAT` | Refused | 17, 1.03, 1.2 |
| polars, 200,000 x 128 | Not run | 19, 2.00, 1.5 |
| pandas, 200,000 x 128 | Not run | 1,037, 2.72, 2.5 |

In the fifth row the local time fell from 1.27 s to 0.38 s and the time from S3 from 1.54 s to 0.84 s, on different loads.
The last two rows miss 1.2 times the bytes because one page or dictionary per column is more than the workspace. Only a scratch
file or a larger workspace would avoid that.

Steps on the way, for pandas at 1M x 32:

| Step | Requests | Bytes | Time |
|---|---|---|---|
| Windows, announced ranges, and counts from the footer | 781 | 2.13 | 5.8 |
| Two fixes, below | 209 | 1.02 | 2.6 |
| One request for the trailer and the footer; the next window announced before the rows are written | 204 | 1.02 | 1.7 |

- I trimmed every announced range by the unread margin of the previous window's response. Those responses were evicted before
  they were reached, which cost two sequential requests per column and window: 387 instead of about 200 in one read. Only the first range is trimmed now.
- A file with one row group is cut into several load tasks, of which one has all the work. It looked like a straggler and was
  duplicated, which doubled the bytes. The times of load tasks without records no longer count.

## On an idle machine

`bench/wide-parquet --seed 9412` runs the same job on 16 workers, with 20 ms per request, and verifies it. Each cell is the median of three runs on
one cluster. The disk estimate, which came after the table above, had read the first window of every file of 64 MiB a second time.

| File; 52a03bd5 → e7a41a7d | Bytes | Time, and its range at e7a41a7d |
|---|---|---|
| PyArrow, 1M x 32 | 1.24 → 1.02 | 1.37 → 1.38 (1.35-1.56) |
| PyArrow, 200,000 x 50 | 2.16 → 1.04 | 1.88 → 1.23 (1.18-1.55) |
| PyArrow, 40,000 x 128 | 1.03 | 1.53 (1.23-1.55) |
| polars, 1M x 32 | 1.01 | 1.58 (1.18-1.59) |
| polars, 4M x 32 | 1.00 | 1.22 (1.20-1.23) |
| PyArrow, 200,000 x 128 | 3.36 → **2.73** | 2.62 → 1.61 (1.32-2.15) |
| polars, 200,000 x 128 | **2.01** | 1.59 (1.57-1.59) |

The whole gain in bytes comes from taking the estimate from the footer. The signature and the footer are now requested together, which saves a
round trip in each of three stages, and 48 ranges are requested ahead instead of 16; those two were not timed alone.

The last two files still miss 1.2 times the bytes. Their pages or dictionaries cover 100,000 rows or more, which in 128 columns is 100 to 134 MB,
and a window holds 58 MB. So each is read two or three times, which is the least that the workspace allows with whole pages. A scratch file would put
most of such an input on one machine, against the input-fraction cap.

## Types

- Parquet has no duration type. The unit is only in the `ARROW:schema` FlatBuffers message, of which 100 lines read the
  field tree. polars writes no pandas metadata, so that would not have sufficed.
- For `--max-weight 0.1` on `FLOAT` weights, I considered reading each weight as its shortest decimal. That would change every
  result of such files, and they would no longer equal the source's values. The limits are widened to their rounded values instead.
- The Brotli decoder keeps its window on the heap. So windows are limited to 4 MiB, and Brotli pages are never streamed.
