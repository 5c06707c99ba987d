# Bug 522: Means and medians of tiny weights underflow

Found by a model tester.

## Symptom

The mean of 1e-305 and 9e-305 was 1e-305, so forests and matchings had wrong edges. `verify` agreed.

## Cause

To avoid overflow, the job and the checker scaled every weight by 2^-64.

## Fix

Both use the plain sum, and the scaled one only if that is not finite. Other means keep their bits.

## Tests

`averagesWeightsOfAnyMagnitude` in `PairWeightAlgorithmTest` and `CombinedInputTest`. The script passes.

## Cost

One more addition per combined row, which I did not measure.
