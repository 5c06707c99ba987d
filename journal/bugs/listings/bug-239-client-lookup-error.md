# Bug 239: a client that cannot look up its input leaves it to the workers

**Found by** a model tester of the answers and input connectors.

**Symptom.** The job succeeded on the workers' day-old export. The client's path was behind a dangling link or a link loop during `--wait-for-input`, or had a `_SUCCESS` without parts, or was a directory that its user may not list.

**Cause.** Each case dropped the client's offer.

**Fix.** After a lookup error, a waiting client reports an export that is being written now, so only a current marker ends the wait. A refusal would fail a job whose link gets its target later. Both clients refuse a complete export without parts.

**Unchanged.** A directory that the user may not list is left to the workers. A scheduler that may submit data which only the workers may read is an ordinary deployment, and works in 2.0.0. The sentence that the fix of bug 88 added to the manual lacked this case.

**Tests.** `OfferListerTest.rejectsAnOldMarkerOfTheWorkersIfItCannotLookUpTheInput`, `refusesACompleteExportWithoutParts` and their Python equivalents failed first. The tester's script exits with 1 for its two cases of a denied directory alone.

**Cost.** One more lookup for an input that only the workers see.
