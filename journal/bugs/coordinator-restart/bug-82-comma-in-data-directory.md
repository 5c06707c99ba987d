# Bug 82: a coordinator cannot start under a path with a comma

**Found by** the model tester of the operations area.

**Symptom.** It exited with status 1, and advised deleting the directory.

**Cause.** Ratis splits its storage property at commas.

**Fix.** `RatisProperties` returns the directory itself instead of storing it as text.

**Test.** `DiskLossTest.keepsItsLogUnderAPathWithAComma` failed before the fix.

**Script.** It exits with 0.

**Cost.** None.
