# Bug K25: `verify` omits the change threshold of k-means, and shares the readers

A known issue of release 4.0.0. It is partly fixed.

## Symptom

`verify` accepted replaced sites that gained too little. It also accepts the result of a misread input.

## Cause

No checker measured the previous sites. The checkers read inputs with the job's readers.

## Fix

`ThresholdChecker` compares the gain with a lower bound on what the threshold requires. [Previous results](../../previous-results.md) has the method.
The readers stay shared: a second reader of every format would have to repeat each detection rule, and could still share its mistakes. The tutorial now states that limit.

No library of the distribution can stand in. Gson parses only JSON, `parquet-format-structures` only footers and page headers, and none parses CSV. DuckDB reads all three, but it is a test dependency of 85 MB beside 45 MB of all other jars,
and would need Winnow's detected columns and dialect, which is where a valid reading and a wrong one differ. So the build compares the readers with it instead: `IndependentReaderTest` has 20,000 rows in eight formats and dialects, and found no difference.

## Tests

`PreviousResultTest.checksTheGainOfReplacedSites` and `acceptsAReplacementForLessOverflow`.

## Cost

Two more passes over the input if a site was replaced.
