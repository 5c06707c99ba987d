# Bug 286: An export takes another result's equal primary object for its own

**Found by** a model tester of the export fixes.

**Symptom.** Two jobs with one input wrote one key. The one without `list_components` deleted the other's extra table, and both succeeded. A delayed verification could also put an older extra table beside the later primary object.

**Cause.** The export identified its primary object by that table's digest alone.

**Fix.** `ObjectReplacement.isPrimaryOf` compares the digests of the whole result, when an export opens, prepares, verifies and cleans up. Once the primary upload is complete, its previous entity tag is no longer accepted.

**Tests.** `ExportOwnershipTest.equalPrimaryTableOfAnotherResultIsAReplacement` and `verificationRestoresNoTableBesideAnEqualPrimaryTableOfAnotherResult` failed before the fix. The tester's script and its three deterministic variants exit with 0, as do the scripts of bugs 102, 233 and 244.

Bug 32's `concurrent_exports_mix_tables` missed its trigger in four of four runs, because job 1 ended despite the one delayed request. A copy that delays all of job 1's requests for 3 s passed twice. Its other scripts exit with 0.

**Cost.** The overtaken job now fails with `OUTPUT_CHANGED`.
