# Bug 544: wide or large Delta tables crash workers or exceed their budget (partly open)

**Found by** a model tester.

**Symptom.** Sixteen jobs on a table of 8,000 columns, or one on a checkpoint of 400,000 files, ended workers with `OutOfMemoryError`. Concurrent listings of a table of 73,000 files took a worker to 298,000 KiB.

**Causes.** A listing that selects few files needed no permit, however large its metadata was. The schema was parsed as one tree, a checkpoint's paths were charged only their length, and no budget had the snapshot's columns.

**Fix.**

- A listing without a reservation fails at a metadata file, chunk or footer above 128 KiB, and is repeated with one. That also bounds the native workspaces, and covers Iceberg.
- A Delta schema is parsed field by field. Its columns, and the entries of a checkpoint's paths, count toward the listing's limit.
- Drivers and inspections reserve the snapshot's columns in the [account](../../heap-account.md).

**Tests.** `TableStoreTest.smallListingFailsBeforeItKeepsLargeMetadata`. The scripts for the wide table and the checkpoint pass.
The third script writes a partitioned checkpoint without `partitionValues`, which is now refused. A copy that adds them passes with a peak of 230,236 KiB.

**Cost.** A worker of 256 MiB lists one table with large metadata at a time, and first repeats the requests up to its first large file.

**Open.** On overloaded cores, the script for the wide table still ends a worker with `OutOfMemoryError`. With at least eight clusters on 8 to 15 cores, it did so in 9 of 30 runs on 2cf522e6 and in 6 of 44 on a2a81b1b, so the fixes between them may have made it likelier. With four clusters it did so in none of 20.
Ten heap dumps have 2.6 to 4.8 MB of summaries of finished inspections, whose reservations end before the driver acknowledges them. Some also have up to 3 MB of requests that calls and their timers retain.
No fix was tried. `TaskServiceTest.reservesALargeOutputUntilTheDriverHasAcknowledgedIt` is expected to fail.
