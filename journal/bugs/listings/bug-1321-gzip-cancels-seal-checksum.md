# Bug 1321: A seal accepts an old gzip part of equal size

**Found by** a model tester of the clients.

**Symptom.** A job under strict input succeeded with the earlier night's part, if both were gzip files of level 0 with equal sizes and headers.

**Cause.** The seal's checksum was zlib's CRC-32. A gzip member ends with the same CRC of its data, and data that is followed by its own CRC has a constant CRC.

**Fix.** `winnow-seal-2`, which no release has written, uses CRC-32C. No supported input format ends with that checksum.

**Test.** `RangeChecksumTest.distinguishesUncompressedGzipFilesOfEqualSize` failed without the fix.

**Cost.** An exporter that writes its own seals in Python needs a package for CRC-32C, or keeps the first format.

**Bug 1418,** found by a model tester of this fix, was older: `winnow seal` printed the JVM's warning about native access for a large part. The launcher now enables that access for it.
