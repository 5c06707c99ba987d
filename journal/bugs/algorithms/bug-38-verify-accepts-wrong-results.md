# Bug 38: `verify` accepts a heavy matching and wrong components

**Found by** the model tester of the answers area.

**Symptom.** The heaviest matching of an input that was sorted by descending weight passed. So did a components table of IPv4 ids that descended and named the highest vertex.

**Cause.** `MatchingChecker` counted the whole weight bucket of the skipped edge as lighter than it. `ComponentChecker` knew no order for any string id.

**Fix.** Only strictly lighter buckets count. If they do not decide, `Checker.recheckInput` counts the edges up to the skipped one in a second pass. Components are ordered by address if every id is a canonical IPv4 address.

**Tests.** Two new tests in `GraphCheckerTest` failed before the fix. Both scripts exit with 0.

**Cost.** An undecided weighted matching reads its input twice.
