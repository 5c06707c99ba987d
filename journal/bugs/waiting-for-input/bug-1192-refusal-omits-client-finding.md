# Bug 1192: A refusal omits what only the client knows about an export

**Found by** a model; it was a known issue.

**Symptom.** If only the client saw an awaited export, and it was consumed or differed from its seal, the refusal said only that the job had waited for `_SUCCESS`.

**Cause.** A client offered nothing for an incomplete export. The leader knew of a consumed marker, but the driver of the last listing wrote the refusal.

**Fix.** While its job waits, a client that sees the marker sends each new finding as an offer with the failure `INPUT_NOT_READY`, which refuses nothing. The status shows it, and the last listing adds it, or the consumption, to its refusal.
The Python client reports only differences from a seal.

**Cost.** One log entry for each change of the finding, at most one per poll. The Python client checks such a seal twice per poll.

**Tests.** `SealedInputIT.namesThePartByWhichAnAwaitedUploadDiffersFromItsSeal`, `InputMonitorTest.tellsTheStatusAndTheLastListingWhatTheClientWaitsFor` and `test_tells_the_cluster_once_what_an_awaited_export_lacks`.
