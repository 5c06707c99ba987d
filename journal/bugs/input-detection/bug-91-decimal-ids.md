# Bug 91: ids of the type `DECIMAL(p,3)` were refused

**Found by** a model tester of the inputs.

**Cause.** `ValueConverter` gave the text parser `7.000`, which it refuses because the period may group thousands. For the same reason it refused
exact decimals from 2^53, which in text may have been rounded.

**Fix.** Trailing fractional zeros are removed first, as they already were for string ids. That only admits values which were refused, so no accepted input changes.

**Test.** `ColumnMatchingTest.readsIntegralDecimalIds` fails without the fix in 4 of 5 cases. The tester's script no longer exists.

**Cost.** None.
