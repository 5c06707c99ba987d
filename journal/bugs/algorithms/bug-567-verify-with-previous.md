# Bug 567: `verify --previous` accepts wrong results and rejects right ones

Found by a model tester.

## Symptom

It accepted the wrong one of two equal edges, a matching with reversed rows, and kept centers with other numbers. It called a result `INVALID` that had replaced its own previous one.

## Cause

The checker ignored ids between equal reduced weights, and sorted the rows before it checked their order. Nothing compared the two locations.

## Fix

Equal reduced weights are ordered as in the job: previous edges first, by true weight, and then by integer ids. A matching keeps its row order, and a kept center must keep its number.
A previous result that is the result itself is a usage error, which asks for a copy. I did not rebuild it from the changes, because those would then check themselves.

## Tests

`PreviousResultTest.checksTiesAndRowOrder` and `checksSites`, and `MainTest.refusesToVerifyAResultThatHasReplacedItsPreviousOne`. Both scripts pass.
The stricter checker accepted all of 150 random graph jobs on a cluster, most of them with many ties.

## Cost

8 more bytes per result edge with `--previous`.
