# Bug 245: a batch of 1,000 globs takes minutes to submit

**Found by** a model tester of reruns and outputs.

**Symptom.** `nightly.py` used over 120 CPU seconds before its first submission, against 13 in 2.0.0. `batch` with an S3 directory per job used over 30, against 1.4.

**Cause.** The check that no output is an input matched every output and every directory entry against every glob, and Java parsed each glob per directory.

**Fix.** Java parses a glob once. Python compares literal prefixes first, and skips regular files when it looks for links.

**Failed attempt.** Without the prefix in `NamePattern`, Python still took over 120 seconds, in the listings of its submissions.

**Tests.** None, because the results are equal and tests assert no speed. The tester's script measures 23 and 15 CPU seconds, and exits with 0.

**Cost.** Both remain slower than in 2.0.0.
