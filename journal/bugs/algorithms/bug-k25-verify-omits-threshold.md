# Bug K25: `verify` omits the change threshold of k-means, and shares the readers

A known issue of release 4.0.0. It is partly fixed.

## Symptom

`verify` accepted replaced sites that gained too little. It also accepts the result of a misread input.

## Cause

No checker measured the previous sites. The checkers read inputs with the job's readers.

## Fix

`ThresholdChecker` compares the gain with a lower bound on what the threshold requires. [Previous results](../../previous-results.md) has the method.
The readers stay shared: a second reader of every format would have to repeat each detection rule, and could still share its mistakes. The tutorial now states that limit.

## Tests

`PreviousResultTest.checksTheGainOfReplacedSites` and `acceptsAReplacementForLessOverflow`.

## Cost

Two more passes over the input if a site was replaced.
