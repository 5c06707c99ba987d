# After a replan for fewer machines, a stored page exceeds a task's buffered records

**Found by** `ReplanSequenceTest`, during the fix of [bug 501](../algorithms/bug-501-replan-publishes-empty-result.md). The test first avoided it with a constant machine count, which an independent reader rejected.

**Symptom.** In process, with 64 and then 24 machines, a task that had declared 65 records read a page of 218. The result was right, but the cap did not count the excess.

**Cause.** A page had up to an eighth of the tasks' share of the cap. That share falls from a half to an eighth of the cap as machines are lost, and stored pages keep their size.

**Fix.** A page has at most 1/64 of the cap, an eighth of the smallest share, on any number of machines (`RecordCap.getMaxPageRecords`).
Telling each planner the size of the stored pages would have needed a change in every task's budget.

The other page boundaries exposed a second defect. For an input that release 1.0.0 stored as text, the shuffled names depended on the reader's batch boundaries, because the name cache sizes its slots by batch.
`CollectNamesTask` now encodes such an input row by row.

**Cost.** Pages of capped jobs are up to 3.3 times smaller, unless the cap exceeds 64 full batches. That is at most about 64 / fraction pages per copy of the input. The time was not measured.

**Tests.** `ReplanSequenceTest` alternates between 64 and 24, and between 128 and 64 machines, and failed without the fix. `NamedVertexAlgorithmTest.inputThatIsStoredAsTextGivesTheSameResult` showed the second defect.
