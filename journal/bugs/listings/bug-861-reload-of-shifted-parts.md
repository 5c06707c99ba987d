# Bug 861: a reload read other parts while an unrelated holder was down

**Found by** a tester, in unreleased code (commit 54419bbd).

**Symptom.** An accepted job lost both replicas of an input block. The block's parts were intact, but the holder of other parts stayed down. The job failed with `INPUT_LOST` and "It has other records than at the job's acceptance".

**Cause.** The extent of an [interleaved load task](../../interleaved-loads.md) stored each part's index relative to the first. A reload's listing skips the workers that are down, so their parts no longer counted, and the indexes selected other parts. The digest rejected those, so no result was wrong.

**Fix.** Such an extent stores the hash of each part's key: its path, and its machine if the job's mode is `distinct`. A consecutive extent keeps the form of release 4.0.0, because it needs every part between its first and last anyway.

**Other uses of indexes**, checked by reading:

- A successor takes a plan only if the keys and sizes of all parts are equal and in the same order, and otherwise discards the earlier outputs. Work keys cover that plan, and so does the part index in `ListingFingerprint`.
- Row numbers are assigned once, by part key, from the load's complete listing. The manifest stores them, and a reload replaces records by their position in the task's stream.
- A seal's checksums are attached to the parts before they are grouped, and verified per part.
- A repeated listing with other parts resets the whole load.

**Test.** `SourceSetTest.interleavedExtentFindsItsPartsWhicheverOtherPartsAreListed` fails without the fix. The tester's script passes, with the digest of its control run.

**Cost.** The plan and the manifest have a 64-bit hash instead of a small offset for each interleaved part. There are at most as many of those as a load may have tasks.
