# Parquet, compression and S3 in a 256 MiB worker

## Problem

A worker has about 40 MiB of heap, and its pool stays resident, so whatever a library allocates comes on top
of a full pool. In earlier prototypes every Parquet library needed over 250 MiB for 128 MB row groups,
and the AWS SDK added 61 MiB.

## Parquet

The first design held one whole page per column. That is not enough for DuckDB, which writes one page per
column chunk: 52 MB pages for a row group of 6.5M rows, and 80 MB for 10M. So the reader uses only Parquet's
Thrift classes, and decodes values from a cursor that is either a whole page in the task's reservation or
a stream. Raw Snappy has no streaming API; the reader finds its independent 64 KiB fragments and passes each
to the library.

An equal share of the 64 MiB per column refused a DuckDB file of host names, whose dictionaries were 22.8 MB
each. Dictionaries are now sized first. Thrift reads have length limits, because one corrupt length could
otherwise exhaust the heap and stop every worker that retries the split.

## Compression

- zstd-jni was used first. It allocates the window with malloc and does not export `ZSTD_initStaticDStream`.
  The libzstd in aircompressor does, so the window now lives in the reservation. This uses aircompressor's
  `internal.NativeLoader`; check it on an upgrade.
- The JDK's `GZIPInputStream` lost data: a test that damaged the header of a second member got a normal end of
  file. Text now uses Commons Compress, which reports it.

## S3

aws-lightweight-client-java (88 KB, no dependencies) signs and retries; the transport is `HttpURLConnection`.
Its source showed that it encodes `/`, `~` and `*` differently from Signature Version 4, so paths are encoded
here. It has no credential chain, so instance metadata cannot be reached. It was tested only against S3Proxy
on loopback, without TLS. The AWS SDK was not measured again.

VmHWM of two 256 MiB workers after successive MSF jobs, in one run:

| After | MiB |
|---|---|
| Plain, gzip and zstd CSV | 225, 226 |
| Parquet with row groups of 138 MB (Snappy) and 134 MB (zstd) | 232, 235 |
| CSV and Parquet from S3 | 242, 235 |
