# Bug 532: a failed fsync leaves a hole in the log

**Found by** a model tester, on ext4 over a thin-provisioned loop device.

**Symptom.** A coordinator exited after a failed fsync, restarted, and confirmed further entries. After a reboot its log was corrupt, and it could not start.

**Cause.** Linux marks the pages of a failed fsync as clean. The restarted process read the entry from the page cache and only synced the file, which wrote nothing.

**Fix.** `LogDirectory.rewriteSegment` replaces the open segment with a synced copy before it is read. The bytes pass through the process, because a reflink would share the unwritten blocks.

**The same mistake elsewhere**, checked by reading and with `javap` on Ratis:

| File | Why a failed fsync is safe |
|---|---|
| Closed segments | Ratis ignores a failure while it closes a segment, but `shouldFlush` has already synced every entry, and that failure stops the log |
| The vote, `vote-gate`, snapshots and a worker's `catalog-id` | Each write fills a temporary file, which is renamed only after a successful fsync |
| A received snapshot | A failed fsync precedes the publication, and the next attempt deletes the download |
| A worker's blocks | `FailedFsyncTest` covers them |

**Test.** `LogDirectoryTest.keepsEntriesThatAFailedFsyncLeftOnlyInThePageCache`.

**Cost.** One copy of about 2 MiB at most, and one fsync, per start.
