# Bug 214: a hung input mount blocks the download of a result

**Found by** a model tester of recent fixes.

**Symptom.** `winnow result` hung, although its output was on another disk. 2.0.0 downloaded the result.

**Cause.** Since the fixes of bugs 104 and 151, a download resolves the input's links, and did so without a timeout.

**Fix.** Both libraries do that on a daemon thread, which they abandon after 15 s without progress. They then compare names only.
An existing file is not replaced in that case, because an unknown link of the input may lead to it.

**Tests.** `InputMatcherTest.allowsOnlyANewOutputOutsideAHungInput` and `test_writes_only_a_new_file_while_the_input_hangs` failed with the timeout disabled. The tester's script exits with 0.

**Cost.** With a hung mount, a download takes up to 30 s more for each input, and needs a new file name. That file could be in a directory to which an unknown link of the input leads.
`run` and `batch` still wait for the mount.
