# Bug 282: A job is refused for a planned result three times its size

**Found by** the model tester of the replica and admission fixes. It was a regression of the fix of [bug 258](bug-258-third-replica-space.md).

**Symptom.** k-means with 1.2M assignments was refused for a result of 28.9 MB. The real one has 9.2 MB, and the third machine had 22 MiB.

**Cause.** The plan counted 8 bytes per value, but pages pack integers.

**Fix.** Cluster indexes count with the bytes that their range needs. So do the vertex ids of a forest and of its components, as those of a matching did.

**Limits.** The plan is still an upper bound, because admission cannot know how well distances and weights compress. A job whose third machine has room between the real and the planned size
is refused, although 2.0.0 ran it. Integer row ids count with 8 bytes. `AssignmentPageTest.plansCompressibleDistancesAtTheirSize` is expected to fail.

**Tests.** `KMeansPlannerTest.plansAssignmentsAtTheirPackedSize` and `MsfPlannerTest.plansTheResultWithPackedIds` failed without the fix.

**Script.** It exits with 0: the job succeeds.

**Row numbers (K47).** Consecutive numbers take no bits, but a page that spanned two input runs stored them at up to their full width. `AssignmentTable` now ends a page at each gap, and the plan counts no bytes for them.
A run then adds at most one page header, which the loose bound on headers covers. In `AssignmentPageTest`, the plan is 1.26 times the encoded pages of 200,000 rows.
`plansAssignmentsAtTheirPackedSize` has the upper limit of the test that was expected to fail, and no longer demands bytes for row numbers.
