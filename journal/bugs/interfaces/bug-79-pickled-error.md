# Bug 79: `WinnowError` cannot be unpickled

**Found by** the model tester of the clients area.

**Symptom.** A process pool hung.

**Cause.** The exception's `args` did not match its constructor.

**Fix.** It defines `__reduce__`.

**Tests.** `test_error_can_be_pickled` failed before the fix. Its scripts exit with 0.

**Cost.** None.
