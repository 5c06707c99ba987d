# Bug 723: renamed parts hide a lost part

**Found by** a model tester who reviewed the fix of bug 676.

**Symptom.** After a holder was removed, `--retry-failed` replaced a forest of 4,000 rows with one of about 3,000: if the other parts were compressed in place, if the location had a trailing slash, or if another machine wrote a distinct part of the same name.

**Cause.** Disjoint names passed for a new export, locations were compared as strings, and equal names passed for equal distinct parts.

**Fix.** The check covers every location that shares a part with the job's. At the job's own location, disjoint names need a seal or the exact `--min-records` too. A distinct part has a second hash, which includes its size.

**Tests.** `JobReplacementTest.acceptsNoReplacementThatLacksTheLostParts`. Its row of disjoint names at the same location now expects a refusal. `PartHashTest` covers distinct parts.

**Cost.** After a loss, an unsealed new export at the same location needs that proof or a new request id. A new distinct part with the lost one's name and size still passes for it.
