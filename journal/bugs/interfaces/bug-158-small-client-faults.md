# Bug 158: Five small faults of the clients and the API

**Found by** the model testers of the clients, page and security areas, and a model that read the upload code. Each then showed on real processes.

**Symptom.** `run --json > /dev/full` exited with 0. U+202E in a name reached the terminal, and U+009B in a path the log. The seed 2^63 gave the result of 2^63 - 1. Python held whole upload chunks in memory: 31 MiB for one input.

**Cause.** `PrintStream` hides errors, both filters were too narrow, Gson reads an overflowing integer as a double, and a request body was one `bytes` object.

**Fix.** The command checks the stream, the filters cover those characters, integers are parsed exactly, and Python sends blocks of 128 KiB. It withholds the last block if the file has changed.

**Tests.** `MainTest.failsIfItsJsonCannotBeWritten`, `TextTableTest`, `ApiJsonTest` and two cases in `test_upload.py` failed before the fix. The log's filter has no test. On real processes none of the five shows now, and the upload holds 1 MiB.

**Cost.** None. A failed write of text still exits with 0, because `head` may close a pipe early.
