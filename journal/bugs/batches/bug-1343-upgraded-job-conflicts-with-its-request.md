# Bug 1343: after an upgrade from 3.0.0 or earlier, a job conflicts with its own request

**Found by** a model tester of upgrades.

**Symptom.** The unchanged command of a night that had waited during the upgrade got `REQUEST_ID_CONFLICT`, also with `--retry-failed`.

**Cause.** The absent component `where` is decoded as an empty list, and a client sends null.

**Fix.** `InputOptions` stores an empty list as null. The other appended components have one representation of their default.

**Test.** `CatalogFormatTest.decodesTheDefaultInputOptionsOfVersion1AsThoseOfANewJob`.
