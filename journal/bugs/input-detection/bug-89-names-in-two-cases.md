# Bug 89: columns `t` and `T` were matched by position

**Found by** a model tester of the inputs.

**Symptom.** With `source,target,t,T` in one part and `source,target,T,t` in another, `--columns source,target,t` read `T` from the second.

**Cause.** `ColumnSelection.matchNames` compared the headers in lower case, and took equal lists for one column order. `HeaderNames`
compared commented headers in the same way.

**Fix.** Both use `NameKeys`, which ignores letter case unless it distinguishes two names of one header. The layout has a `ruleVersion`
for names and types. It is 0 in a layout that 2.0.0 stored, which is still matched by position, so that a reload gives the accepted digest.

**Tests.** Three cases of `ColumnMatchingTest` on letter case fail without the fix. `LegacyLayoutTest` has the reload. The tester's script no longer exists.

**Cost.** None.
