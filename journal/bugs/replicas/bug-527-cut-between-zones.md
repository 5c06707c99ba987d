# Bug 527: A cut between two zones fails accepted jobs

**Found by** a model tester.

**Symptom.** If two zones reached only the coordinators, an accepted job repeated its rounds and failed with `INSUFFICIENT_WORKERS`.

**Cause.** That of [bug 526](bug-526-small-zone-fails-accepted-job.md). With its fix alone, 3 of 200 simulated jobs then stayed without a driver for good.
The leader knew cuts only between racks and between workers. It degraded workers on both sides of a zone cut, and since those are on no path, every other worker counted as unusually badly connected.

**Fix.** `PathAssessment` first explains failed probes by pairs of zones. `BrokenPathTable` compares only the workers that are not degraded, so some host always remains. `BrokenPath` has a scope instead of a flag, which changes a node message.

**Tests.** `ZoneShortageTest.publishesOnOneSideOfACut` and `blamesACutOnTheZonesAndFindsAHostForTheNextDriver` fail without the fixes. `acceptsNoJobOnOneSideOfACut` shows that the acceptance still needs both zones. Both scripts pass.
