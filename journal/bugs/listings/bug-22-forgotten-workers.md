# Bug 22: After a recovery, a job omits the parts of forgotten workers

Found by the model testers of the operations area.

## Symptom

After `cluster recover` or a restore, a `worker://` job succeeded on 300 or 500 of 600 edges.

## Cause

A listing waits only for the workers in the catalog, and a recovered catalog may lack some. Nothing in the cluster can name a worker that is both forgotten and silent.

## Fix

A recovery marks the workers as unconfirmed. The catalog then refuses `worker://` inputs until an operator runs the new `cluster confirm-workers`. Jobs that were unfinished at the recovery already end with `CATALOG_RECOVERED`.

## Tests

`CatalogRecoveryTest.refusesWorkerPartsAfterARestoreUntilTheWorkersAreConfirmed` failed with the fix disabled. Both scripts exit with 0.

## Cost

One more step in a restore or recovery, for clusters with `worker://` inputs. A confirmation that is given too early is not detected.
