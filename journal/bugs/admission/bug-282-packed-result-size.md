# Bug 282: A job is refused for a planned result three times its size

**Found by** the model tester of the replica and admission fixes. It was a regression of the fix of [bug 258](bug-258-third-replica-space.md).

**Symptom.** k-means with 1.2M assignments was refused for a result of 28.9 MB. The real one has 9.2 MB, and the third machine had 22 MiB.

**Cause.** The plan counted 8 bytes per value, but pages pack integers.

**Fix.** Row numbers and cluster indexes count with the bytes that their range needs. So do the vertex ids of a forest and of its components, as those of a matching did.

**Limits.** The plan is still an upper bound, because admission cannot know how well distances and weights compress. It is about 1.6 times the real size here,
so a job whose third machine has between the two is refused, although 2.0.0 ran it. Integer row ids count with 8 bytes.

**Tests.** `KMeansPlannerTest.plansAssignmentsAtTheirPackedSize` and `MsfPlannerTest.plansTheResultWithPackedIds` failed without the fix.

**Script.** It exits with 0: the job succeeds.

**Still open.** `KMeansPlannerTest.plansNoBytesForConsecutiveRowNumbers` is expected to fail. Counting no bytes for row numbers was considered, and on paper gives 1.2 times the real size.
But a page that spans two input runs stores them at up to their full width, and the planner does not know the runs. A plan that is too low would bring back bug 258.
