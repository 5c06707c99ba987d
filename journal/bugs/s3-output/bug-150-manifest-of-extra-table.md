# Bug 150: A manifest keeps an extra table's old digest

**Found by** a model tester of the clients, in the check of the fixes of bugs 104 to 109.

**Symptom.** `run` replaced or removed an extra table of a batch, and `_MANIFEST.json` still listed it if the primary table was equal.

**Cause.** Both clients compared only the primary digest.

**Fix.** They look up every file that they write or remove in the manifest beside it. That also covers an output that is itself an extra table of the batch.

**Tests.** `LocalOutputTest.manifestStaysOnlyIfItsExtraTableIsEqualToo`, `runMovesAManifestWhoseExtraTableIsItsOutput` and a case in `test_tables.py` failed before the fix. Both variants of the tester's script exit with 0.

**Cost.** The manifest is read for each table.
