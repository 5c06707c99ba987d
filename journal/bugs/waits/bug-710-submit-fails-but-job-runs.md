# Bug 710: `submit` fails during a pause of workers, and its job runs

**Found by** an independent tester of the fix for 536.

**Symptom.** Two of three workers paused for 20 s. `submit` reported an unreachable cluster after 15 s, and the job then succeeded.

**Cause.** The coordinator holds a submission for up to 15 s while the witnesses store it. The Java client had no response yet, so it applied the 8 s retry timeout that is meant for a wrong address.

**Fix.** After a read timeout on a request with a body, the client uses its ordinary 2 minutes. The Python client always does.

**Rejected.** Status 503 within 2 s would fail plain HTTP clients whenever an fsync is slow, and would not cover a paused coordinator that reads the request later.

**What remains.** A submission that fails after the whole retry timeout may have been committed. The error of both clients says so, and names the request id with which to repeat it
(`BatchSubmitterTest.namesTheRequestIdOfASubmissionWithoutAReply`, and the same in `test_client.py`).

**Tests.** `CoordinatorConnectionTest`. The script's `submit` exits with 0 after 20.4 s.

**Cost.** A submission to a wrong address that accepts it and never answers fails after 2 minutes.
