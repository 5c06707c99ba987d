# Bug 1283: A job with `--snapshot` that loads during the upgrade reads the snapshot's old schema

Found by a model tester, who reviewed the fix of bug 1236.

## Symptom

As in bug 1236, for a job of release 4.0.0 whose `--snapshot` names the current Iceberg snapshot.

## Cause

That fix recognized release 4.0.0 by its logged listing, and none is logged for a named snapshot.

## Fix

A job's submission records whether it has the new meaning of `--snapshot`, and the driver gets that in its `InputPolicy`. An earlier job is listed as in bug 1236, and reports the complete id.
That id is not logged, because a side input at the same location would adopt it.

## Tests

`InputMonitorTest.keepsTheMeaningOfTheSnapshotThatAJobWasSubmittedWith`, the test of bug 1236, and the tester's script.

## Cost

Such a job is refused with `INPUT_CHANGED` if its snapshot is not current and the table has another schema, because the snapshot may have been current at the submission.

A model tester found that repeating the request id of such a job gets `INPUT_CHANGED` if the table's schema is newer than the snapshot (1292). That stays: the repeated submission names the snapshot's own schema, which the job did not read.
