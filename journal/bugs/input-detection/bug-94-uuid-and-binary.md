# Bug 94: one id became two vertices if it was a UUID in one part and binary in another

**Found by** a model tester of the inputs.

**Cause.** A `UUID` is read as its 36 characters and a binary value as its bytes, but the comparison of the parts called both "strings".

**Fix.** UUIDs are a type of their own in that comparison. A UUID source beside a binary target, in one file, had the same defect and is refused too.
A layout that 2.0.0 stored is read as before.

**Rejected.** Allowing strings beside UUIDs in other parts. Each part is compared only with the first, so strings in the first would
admit both UUIDs and bytes.

**Tests.** The two cases of `ColumnMatchingTest` on UUIDs fail without the fix. `LegacyLayoutTest` has the reload. The tester's script no longer exists.

**Cost.** A column that is a `UUID` in some parts and a string in others is refused, although lower-case text was read correctly.
