# Bug 340: a returned job does not await the only holder beside empty parts

**Found by** a model tester of the waits for input. It is a remainder of bug 312.

**Symptom.** A listing had returned the job once, and the running workers had parts of 0 bytes. The job got `INPUT_INCOMPLETE` at the deadline, although the only holder restarted 8 s later.

**Cause.** Empty parts with recent markers count as a complete export. `InputMonitor.finishProbes` therefore applied the deadline itself, as if other workers had data.

**Fix.** If all reported parts are empty, the leader waits for a down worker until `wait-timeout` after the deadline.

**Test.** The `EMPTY_PARTS` cases of `InputMonitorTest.returnedJobAwaitsADownWorkerForOneTimeoutBeyondTheDeadline` failed first. The tester's script exits with 0.

**Failed attempt.** Waiting also if no worker has described its parts failed `MergedListingTest.waitsAgainIfAWorkerDiesDuringTheListing`. Those workers may have data, so the deadline still applies then.

**Cost.** If the worker stays down, the refusal comes `wait-timeout` later.
