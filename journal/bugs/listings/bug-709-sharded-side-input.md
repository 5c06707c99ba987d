# Bug 709: The refusal of a side input with one part per machine names no remedy

Found by a model tester, who reviewed the fix of bug 517.

## Symptom

With `--worker-parts distinct`, a vertex table whose machines each had their own `sites/part.csv` was refused with the advice to pass that option.

## Cause

A side input's copies are always compared, and the message had only the main input's remedy.

## Fix

The message names the remedy that the changelog has: different names. Reading differing copies as distinct parts was rejected, because a stale copy of `--previous` has the same evidence.

## Tests

None; only the message changed. The tester's script still exits with 1, because it requires the job to succeed.

## Cost

Such a side input, which release 4.0.0 read, must be renamed.
