# Bug 213: listings on a slow mount are abandoned while they read change times

**Found by** a model tester of recent fixes.

**Symptom.** With 300 ms per `stat`, none of 14 jobs had loaded when 2.0.0 had finished all.

**Cause.** A listing hangs if it begins no lookup, and its last pass, which reads the change times, counted none.

**Fix.** That pass counts them. The other direct calls of a listing alternate with counted lookups.
`PartLister` read change times outside the timeout, and now reads them within it, which has no test of its own.

**Tests.** `LocalInputTest.countsEachChangeTimeAsProgress` failed with the fix disabled. The tester's script exits with 0: all 14 jobs succeed within 480 s, and no listing is abandoned.

**Cost.** None.
