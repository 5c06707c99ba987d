# Bug 1192: A refusal omits what only the client knows about an export (open)

**Found by** a model; it was a known issue.

**Symptom.** If only the client saw an awaited export, and it was consumed or differed from its seal, the refusal said only that the job had waited for `_SUCCESS`.

**Cause.** A client offered nothing for an incomplete export. The leader knew of a consumed marker, but the driver of the last listing wrote the refusal.

**A fix that was undone (4458d285).** While its job waited, a client sent each new finding as a submission whose offer had the failure `INPUT_NOT_READY`. A model tester found three regressions, of which the first is worse than this bug:

- 1251: a report that got status 503 after a restart ended the client, so nobody uploaded the export.
- 1252: while a sealed part grew, each waiting job logged an entry a second, or 138 KB/s for 40 jobs with side files.
- 1253: the last report of an interrupted client hid what the workers saw later.

**Not tried.** The client could add its own finding to the refusal when it receives that, which needs no message to the cluster.

**Test.** `SealedInputIT.namesThePartByWhichAnAwaitedUploadDiffersFromItsSeal` is expected to fail.
