# Bug 273: A forest that repeats a long name outgrows its plan

**Found by** the model tester of the replica and admission fixes.

**Symptom.** A star whose hub has a name of 200 bytes was accepted on disks of 32 MiB, and failed with `INSUFFICIENT_DISK`. Its result has 42 MB.

**Cause.** The plan used the mean length of the bindings. The hub has about one binding, but occurs in every edge of the result.
That mean is too low for a matching too, if short names are bound more often than long ones.

**Fix.** Loading collects two histograms: edges by the length of both ids, and bindings by the length of their name. A result of r edges is planned as the r longest edges,
and a matching as at most the 2r longest bindings. A column of distinct vertices is planned as the n longest bindings. Statistics of earlier releases have no histogram, and keep the mean.

The bound "r times the longest name" was rejected, because one long name among millions would multiply the plan.

**Cost.** Loading counts each edge once more, which was not timed. A dense graph with many long names gets a larger plan, because its weights could select the longest edges.

**Component labels (K45).** The table of components repeats the name with the lowest hash in each row of its component. If that name is far longer than the others, the table exceeded its plan.
The probability is the share of such names, and another seed selects another name. Loading does not know the components, so the only certain bound is the rejected one.
A bound from the lowest hash per length was considered: on paper, 150 long names among a million make it as large. Planning n times the longest name refused jobs that fit, and [bug 1111](bug-1111-long-name-refuses-components.md) has the bound that replaced it.
The table of changes had the same fault with a long hub name, and is now planned like the forest.

**Tests.** In `NamedVertexAlgorithmTest`, `planCoversALongHubNameInEachForestEdge`, `planCoversLongNamesAmongRepeatedShortBindings`, `planCoversALongComponentLabel` and `planCoversALongHubNameInEachAddedEdge` failed without the fix.
`longNameThatTheResultRarelyRepeatsKeepsThePlanSmall` guards against the rejected bound.

**Script.** It exits with 0: the job is refused.
