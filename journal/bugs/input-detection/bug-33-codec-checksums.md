# Bug 33: a corrupt gzip or zstd page of a Parquet file was accepted

The model testers of the inputs and leads areas found it. After one flipped bit in a page whose size is a multiple of 8 KiB, the job succeeded with wrong values.

## Cause

Both codecs verify their checksum after the last byte. The reader stopped at the last value, and so reached the checksum only if its last read
of 8 KiB happened to be short.

## Fix

`PageLoader.finishBody` reads a decompressing stream to its end, and requires the declared size. It runs after a page is loaded into memory,
after a dictionary, and after the last value of a streamed page. Verifying a streamed page in a pass of its own was rejected, because it would
decompress the largest pages twice. A streamed page's rows reach the task's output before the check, but the task then fails.

## Evidence and cost

`CodecChecksumTest` fails without the fix for a gzip page in memory, a streamed gzip page and a streamed zstd page. The scripts
`corrupt_gzip_page_accepted` and `corrupt_zstd_page_accepted` exit with 0.

The check costs one more read per page. It also applies to the reload of a job that an earlier release accepted, so a corrupt source is not reloaded.
Snappy, Brotli and `LZ4_RAW` have no checksum, so only Parquet's optional page checksum protects those.
