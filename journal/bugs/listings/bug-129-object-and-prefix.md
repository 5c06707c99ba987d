# Bug 129: An S3 key that is also a prefix silently means the object

Found by a model's review of the documented limits.

## Symptom

With both the object `pings` and parts under `pings/`, the input `s3://bucket/pings` read only the object.

## Cause

A non-empty object ended the listing.

## Fix

The prefix is looked up too, and the input is refused with `INPUT_AMBIGUOUS` if it has parts.

## Tests

`S3ListingFaultTest.refusesAKeyThatIsBothAnObjectAndAPrefix` failed with the fix disabled.

## Cost

One more request for an input that is a single object.
