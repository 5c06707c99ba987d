# Bug 504: A job that returns to its wait forgets its listing

**Found by** a model tester.

**Symptom.** A waiting `worker://` job had listed four parts, lost its driver and a holder, and returned to its wait. After the holder's removal it succeeded with 3,000 of 4,000 edges.

**Cause.** `JobEntry.withInput` dropped the logged listings, because the next export may have other parts.

**Fix.** The job keeps the listings of its `worker://` inputs, and the log has the fingerprints of their markers. `ListingEvidence` ignores such a listing only if every present marker is new.
A rule per holder was rejected, because it accepts a mix of two exports. The listing of a sealed input is still dropped, because its shards prove it complete, and so is a table's snapshot.

**Tests.** `ReplacedDiskTest.keepsTheListingOfAJobThatWaitsAgainUnlessItsExportIsNew`, and the tester's script.

**Cost.** `ListingDigest` has 8 more bytes per worker for an unsealed waiting job. If only some machines export again during a second wait, or a `worker://` side input changes then, the job is refused with `INPUT_CHANGED`.
