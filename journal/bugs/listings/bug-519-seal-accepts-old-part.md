# Bug 519: A seal accepts an old part of equal size

**Found by** a model tester (K16).

**Symptom.** While one night was copied over another, a job under strict input succeeded with a part of the earlier night.

**Cause.** A seal had only names and sizes.

**Fix.** `winnow-seal-2` has the CRC-32C of each part ([first the CRC-32](bug-1321-gzip-cancels-seal-checksum.md)). Each load task checksums the bytes of its split as its reader reads them, in any order (`RangeChecksum`).
The terms of a part's splits add up by XOR, and the driver compares them before the acceptance (`SealVerifier`). A difference refuses the job, or returns it to its wait.
Uploads and remote reads take the same path. A Parquet split owns whole row groups, so no task reads another's bytes. Seals of the first format stay valid.

The first version let a client offer the same files again at once. A waiting job then loaded them twice a second, and was refused when the right part arrived during a load. Clients now wait for a change.

A checksum of the Parquet footer alone was rejected: plain columns with other values can have the same sizes and statistics.

**Tests.** `RangeChecksumTest`, `SealTest`, `SourceScenarioTest.comparesALoadedPartWithItsSealedChecksum`, `SealedInputIT`, `test_seal.py`, and the tester's script.

**Cost.** `winnow seal` reads the export once. A load reads no byte twice, but it does read the Parquet columns and row groups that it would have skipped. Pruned partitions are not read.
Clients of 4.0.0 cannot read the new seals.
On two local workers and four shared cores, 20 million CSV points were accepted after 761 to 868 ms without the seal and 801 to 942 ms with it, and 144 MB of Parquet after 481 to 691 ms and 492 to 535 ms (three alternating runs each, with the client's start).
