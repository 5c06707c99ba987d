# Bug 517: `--worker-parts distinct` repeats a side input

Found by a model tester.

## Symptom

With a copy of `--previous worker:///PATH` on each of 4 workers, the changes removed 15 of 5 sites, and the centers differed.

## Cause

`WorkerPartListing` took the job's mode for every location.

## Fix

A side input is listed in the mode `verify`, also beside `copies`. Its messages no longer advise options that apply only to the main input.

## Tests

`SideInputScenarioTest.readsOneCopyOfASideInputBesideDistinctParts`. Both variants of the script pass.

## Cost

The copies of a side input are always compared. One whose machines have different files at one path is refused.
