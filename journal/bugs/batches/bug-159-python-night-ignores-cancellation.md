# Bug 159: A Python night continues after its cancellation

**Found by** a model tester of the clients.

**Symptom.** `nightly.py` ran 32 of 160 jobs after `cancel --request-id`, and the totals counted only 128.

**Cause.** The fixes of bugs 70 and 75 need a declared run, which only the command had.

**Fix.** `Client.start_batch` declares the run, and the example calls it.

**Tests.** `test_submits_every_job_in_a_declared_run` failed without the fix. The tester's script exits with 0.

**Cost.** One request. A program that declares no run is stopped only as before.
