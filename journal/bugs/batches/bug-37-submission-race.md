# Bug 37: A submission returns a job with other options

Found by the model testers of the history area.

## Symptom

While other clients deleted a job and reused its request id, a `matching` submission got status 200 with an `msf` job, or 404.

## Cause

`JobRoutes` looked the job up by request id after later log entries had been applied.

## Fix

The lookup also compares the options. If it finds no such job, the route submits again, and answers 503 after three attempts.

## Tests

`RepeatedSubmissionTest.findsNoJobThatReusedTheRequestIdWithOtherOptions` covers the lookup. Without the comparison of options it fails, because the lookup returns the other job. Only the script covers the route's repeated submission. The script exits with 0: 2,820 replies had the client's own job, 3,835 were conflicts, and there were no others.
