# Bug 640: Planners changed after release 4.0.0 without new algorithm versions

Found by a model tester, and by a model developer who read the changes since that release.

## Symptom

A weighted matching that 4.0.0 had accepted failed with `INTERNAL_ERROR` after the upgrade, because it continued from its committed rounds under another planner. With `--maximize-pairs`, the first round
now has counting tasks where it had none, and `AugmentTask` has other arguments.

## Cause

The changes were made while 4.0.0 counted as unreleased, so its versions were reused. The manifests of 4.0.0 have no work keys that would reveal the difference.

## Fix

The versions of all three algorithms are raised, so an unfinished job repeats its rounds from its stored input.

## Tests

`UpgradeIT` opens a fixture that release 4.0.0 wrote, with a committed round. It does not have the plans that differ, so it passes without the fix too.

## Cost

Jobs that are unfinished at the upgrade repeat their rounds.
