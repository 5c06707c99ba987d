# Bug 202: an unrelated directory at the client keeps a job waiting

**Found by** a model tester of the latest input and output fixes.

**Symptom.** Only the workers saw an export, which had been complete for five minutes. The client had just written its manifest into a directory of the same name. The job was refused when its wait expired; 2.0.0 ran it.

**Cause.** Since the fix of bug 179, a marker must not be over a minute older than the client's directory.

**Why it was left.** In bug 179 the client has a recently modified directory without parts too, and the workers have an older, complete export. Only the future differs. Each rule that was considered restores that wrong answer:

| Rule | Export that it misses |
|---|---|
| Ignore a directory whose newest entry is no part | One that deletes its parts, and then writes a log or a temporary file |
| Ignore a new directory | One that deletes its directory and creates it again |
| Allow an hour without parts | One that is repeated within an hour |

The refusal is the smaller harm, so the fix of bug 179 stays. The wait and the refusal now name the remedy, which is to submit without `--wait-for-input`.

**Tests.** `OfferListerTest.unrelatedClientDirectoryDoesNotRejectTheWorkersMarker` was expected to fail. The tester's script still exits with 1.

**Closed.** [Sealed inputs](../../sealed-inputs.md) deleted the comparison with the client's directory.
