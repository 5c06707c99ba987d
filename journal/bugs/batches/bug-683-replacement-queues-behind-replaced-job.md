# Bug 683: a replacement waits for the job that it replaces

**Found by** a model tester who reviewed the fixes of repetitions and listings.

**Symptom.** A replacement that fitted beside a running job stayed `LOADING` until that job had ended.

**Cause.** `DiskQueue` subtracted that job's reservation twice.

**Fix.** It is subtracted once.

**Tests.** `JobReplacementTest.reservesTheSpaceBesideTheAcceptedJobAtOnce`.

**Cost.** Both reservations together may exceed the zones' limit until the acceptance.
