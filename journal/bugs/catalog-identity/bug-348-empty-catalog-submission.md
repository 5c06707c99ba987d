# Bug 348: coordinators on empty directories confirm a submission

**Found by** a model tester, in the check of the fix of bug 300.

**Symptom.** After a missed mount a job was `LOADING`, and unknown on the right disks.

**Cause.** The wait for workers exempted a catalog's first start.

**Fix.** The exemption is deleted.

**Tests.** `ContinuityGuardTest.newCatalogAwaitsItsFirstWorker` failed first. The test of bug 300 asserted the exemption; it now asserts that the first registration ends the wait. The tester's script exits with 0.

**Cost.** A new cluster delays submissions until its first worker registers, for at most 3 s.
