# Bug 328: a delayed attempt of `cancel --request-id` cancels the next run

**Found by** a model tester who recorded clients' requests.

**Symptom.** After packet loss the command retried and exited with 0. Its first attempt arrived later, and cancelled every job of `batch --retry-failed`.

**Cause.** The request named only the batch.

**Fix.** It has a `cancellation_id`. The batch's entry keeps the last 32, and a repetition has no effect.

**Tests.** `BatchStatusTest.repeatedCancellationDoesNotAffectALaterRun` fails without the comparison. The tester's script exits with 0.

**Cost.** Up to 32 numbers per batch in the catalog.
