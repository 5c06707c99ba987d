# Bug 1444: A growing excluded partition keeps an upload from starting again (open)

**Found by** a model tester of the fix of bug 1331.

**Symptom.** During an upload with `--where`, a selected file got `chmod` while a logger appended to an excluded partition. The job was refused. Either event alone is harmless.

**Cause.** Both clients start an upload again only if all their files are equal apart from the change times.

**Not tried.** Comparing only the selections. The Python client cannot compute those.

**Test.** `OfferListerTest.renewsAnOfferAlthoughAnExcludedPartitionHasGrown` is expected to fail.
