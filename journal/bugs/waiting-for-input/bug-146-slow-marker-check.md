# Bug 146: A complete export on a slow mount never ends the wait

**Found by** a model tester of the limits, in the check of the fix of bug 56.

**Symptom.** With 10 ms per `stat` and 1,000 parts, a job was refused with `INPUT_INCOMPLETE` at its deadline. Release 2.0.0 ran it.

**Cause.** A regression: to recognize a stale `_SUCCESS`, each check compared it with up to 1,000 entries. That took longer than the leader's 10 s timeout, and the next check began again.

**Fix.** `MarkerChecker` times the lookup of the marker, and compares as many entries as fit into 2 s. The driver's listing still compares every part.

**Tests.** `MarkerCheckerTest.comparesFewerPartsOnASlowMount` failed without the fix. The tester's script exits with 0.

**Failed attempt.** The first version also timed a lookup in S3, where that is needless, and the second request broke `S3OutputIT`.

**Cost.** One more lookup of the marker per check.
