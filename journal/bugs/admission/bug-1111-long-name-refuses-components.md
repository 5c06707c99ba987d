# Bug 1111: One long name refuses a job with `--list-components`

**Found by** a model tester, as a regression of the fix of K45 ([bug 273](bug-273-result-name-bytes.md)).

**Symptom.** A path of 300,000 short names and one separate edge with a name of 1,000 bytes planned 1 GB for 11 MB of results, and was refused with `INSUFFICIENT_DISK`.

**Cause.** The plan counted the longest name as the label of every row.

**Fix.** A component's label has its lowest hash. So a name with a share q of all hashes below its own labels more than 33 / q vertices with a probability below e^-32, whatever the graph.
Loading sums 1 / q by the length of the names, and the plan fills the rows with the longest labels that those sums allow. A long name with a very low hash, as in K45, is still planned for every row.

A dictionary of labels per page was rejected on paper: it changes the page format that clients download, and a few dozen long names would bring the old bound back.

**Limits.** Like the vertex bound, this one assumes that the graph was not built from the job's hashes. It also omits that colliding names get the lowest ids.
k long names are planned as about 33 k ln k labels, so a thousand of them among 300,000 names still plan nearly every row as long.

**Tests.** `NamedVertexAlgorithmTest.longNameThatCannotLabelALargeComponentKeepsThePlanSmall`, beside K45's `planCoversALongComponentLabel`.

**Cost.** One more hash and one division per stored name during loading, which was not timed. Results are unchanged.
