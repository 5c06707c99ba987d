# Bug 153: `nightly.py` replaces centers before another job reads them

**Found by** a model that read the code. A script with real processes then showed it.

**Symptom.** A job that waited for its input started from another job's new result instead of the earlier centers, and the night exited with 0.

**Cause.** The example lacked the check of [bug 26](bug-26-replaced-initial-centers.md).

**Fix.** Before it submits anything, it compares every table's location with the other jobs' inputs and outputs.

**Tests.** `test_nightly.py` failed before the fix. The script's night is now refused.

**Cost.** Such a manifest needs a copy of the centers.
