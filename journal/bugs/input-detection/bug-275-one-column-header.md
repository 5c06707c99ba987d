# Bug 275: the header of a one-column part becomes a vertex

**Found by** a model tester.

**Symptom.** In a CSV graph partitioned by source, each part has the one column `target`. With the `--columns source,1` that the refusal prescribed, every header was an edge to a vertex `target`.

**Cause.** Header recognition ignored partition keys. For one column, the empty second field counted as a repeated id, and the ambiguity error was skipped.

**Fix.**

- A first row of known or requested names is the header if it completes the partition keys. Spaces, semicolons and pipes below a header of one column are then no delimiter.
- Another first row above string ids needs `--header`, as with two columns. So does a first row of ids for points whose coordinates are all in the path.
- Such a header in a later part of a headerless input is refused.
- A partition with two integer targets is no longer taken for two count lines.

**Tests.** `PartitionHeaderTest` failed in 18 of 19 cases without the fix. The tester's script exits with 0.

**Cost.** Headerless parts with one column of words need `--header=false`.
