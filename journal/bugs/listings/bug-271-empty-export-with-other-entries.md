# Bug 271: an empty export with other entries is left to the workers

**Found by** a model tester, in the check of the fix of bug 239.

**Symptom.** Beside an empty partition directory or a manifest, the client's `_SUCCESS` without parts still let the workers read their old export.

**Cause.** That fix required a directory without other entries.

**Fix.** The marker alone decides, in both clients.

**Tests.** The tests of bug 239 failed first with such an entry. The tester's script exits with 0.

**Cost.** A glob that only the workers match is refused if the client has an unrelated `_SUCCESS` where it starts.
