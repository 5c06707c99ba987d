# Bug 254: a slow request body blocks all large submissions

**Found by** a model that checked a model tester's lead, on real processes.

**Symptom.** While one client sent 100 KB in about 30 s, another submission of that size got 503 after 20 s.

**Cause.** Every body over 16 KiB was read under the only permit for large requests.

**Fix.** Bodies are charged to a sixteenth of the heap as their chunks arrive, and take the permit when they are complete.

**Limit.** While incomplete bodies fill that sixteenth, one of them is read further under the permit, as before.

**Test.** `SlowRequestTest` failed with 503 before the fix.

**Script.** Both requests get 200.

**Cost.** Up to a sixteenth of a coordinator's heap.
