# Bug 84: the documented `curl` commands fail after one status 503

**Found by** the model tester of the clients area.

**Symptom.** The job id was `null` followed by the real id.

**Cause.** With `--fail-with-body` and `--retry`, curl prints the body of each attempt.

**Fix.** The manual's function writes the reply to a file, which curl empties before a retry.

**Tests.** `CurlExampleTest` runs the function from the manual, and failed before the fix. The script exits with 0.

**Cost.** None.
