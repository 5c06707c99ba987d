# Bug 25: A remote input disables the upload of a local one

Found by the model testers of the clients and inputs areas.

## Symptom

With initial centers in S3, `run --upload` read the workers' file at the input's path. With a `worker://` input, local centers were refused.

## Cause

`OfferLister` offered both inputs or neither.

## Fix

It lists each input on its own, and the driver applies `forced` only to an input that has offered files.

## Tests

`OfferListerTest.offersEachLocalInputBesideARemoteOne` failed without the fix. All three scripts exit with 0.
