# Bug 272: a new leader forgets that the catalog has lost data

**Found by** a model that followed a tester's lead.

**Symptom.** While a worker showed a rollback, six restarts of single coordinators let 53 submissions through. Without them none passed.

**Cause.** Only the leader's memory held that evidence, and a rejected worker asks again after 2 s.

**Fix.** Followers fetch the rejected registration with the leader's description. A new leader checks it against its own catalog before it
answers anything, so a recovery, or the mistake of a deposed leader, does not stop it. A failover before the first poll still leaves the gap.

**Test.** `CatalogHistoryTest.aNewLeaderReportsALossBeforeTheWorkerRegistersAgain` failed without that check. On real processes, 2 submissions
still passed until a request triggered the check itself. Three further runs let none through.

**Cost.** A failover within 20 s after such a worker was stopped extends the stop by 10 s.
