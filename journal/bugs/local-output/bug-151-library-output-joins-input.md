# Bug 151: The libraries write a result into its input

**Found by** a model tester of the clients, in the check of the fixes of bugs 104 to 109.

**Symptom.** Python's `download_tables` wrote a new file into its input directory, which the next job read as a part. `download_result` replaced the input.

**Cause.** Python compared the output with the existing parts only. The single-table methods had no check, in Java too.

**Fix.** `InputMatcher` decides by name and through symbolic links whether an input would select a file. It moved from the commands to the Java library, and Python has a port. Every download method applies it.

**Tests.** `LocalOutputTest.libraryRefusesAnOutputThatTheInputSelects` and `test_refuses_a_new_file_that_the_input_would_select` failed before the fix. Both variants of the tester's script exit with 0.

**Cost.** Each call lists a local input once, to find its links.
