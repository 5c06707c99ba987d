# Bug 187: unreadable files are not charged against the cap

**Found by** a model tester who checked recorded histories against the promises.

**Symptom.** After one worker's disk began to fail reads, its machine held up to 1,072,479 records against a cap of 860,000.

**Cause.** Since [bug 10](../replicas/bug-10-read-error-deletion.md), a worker keeps an unreadable file but acknowledges its deletion, and omits it from listings. The driver
released the charge, and filled the machine's other worker.

**Fix.** Listings and replies to deletions give the records of files that exist but are no replicas. Drivers (`UnusableFiles`) and repairs charge them. A worker raises
its damage count when such a file is gone, so that drivers list it again and release the charge.

**Limits.** A file that was unreadable at start has no record count. It is charged only if the driver or the result knows its block.

**Tests.** Two new tests of `BlockTableTest`, `RepairCapTest.chargesAMachineForItsUnreadableFile` and
`FileErrorTest.reportsTheRecordsThatADeletionLeavesUntilTheFileIsGone` failed with the fix disabled.

**Script.** It exits with 0.

**Cost.** `BlockList` has a new component. A file that stays unreadable takes its share of the machine's cap even after its block is retired. A repair lists a worker
again after each failed verification.
