# Bug 559: A missing side input uploads the main input

Found by a model tester.

## Symptom

An absent `--previous` made the client upload 778 MB that the workers could read. The job then ended with `INPUT_FRACTION_EXCEEDED`, or with a `NullPointerException` in its driver.

## Cause

`LoadPhase` offered an error to every loader, and the main one answered by starting again from an upload. That cleared the inspection which a pending side inspection read.

## Fix

Only the loader whose step or task failed may start again. A side loader keeps the main inspection that it was created with.

## Tests

`SideInputScenarioTest.refusesAMissingSideInputWithoutUploadingTheMainInput`. The script passes. No test has a main input that switches to an upload during a side inspection.

## Cost

None. Side inputs are still listed after the main input's inspection, so an input that only the client sees is uploaded before a missing one is reported.
