# Bug 628: A denied request makes a job read a table as a plain directory

Found by a model tester. It includes the denied metadata of K20.

## Symptom

S3 answered with 403 for 0.05 to 0.5 s, as during the rotation of a key. Five of ten jobs then succeeded with the deleted rows of a Delta table.

## Cause

The lookups that recognize a table ignored a denial, because a policy may allow only the input's directory. They did so inside that directory too.

## Fix

A denial under the prefix that the scan needs fails the listing. An input in `data/` is also refused if a `metadata/` beside it exists and cannot be listed.

A root that cannot be listed at all stays unrecognized. It equals the ordinary policy that allows only the input's prefix, so refusing it would refuse those inputs.

## Tests

`S3ListingFaultTest.doesNotReadATableAsADirectoryAfterABriefDenial` and `refusesTheDataDirectoryBesideDeniedMetadata`. The local form has no test, because the tests run as root.
In the tester's script, six jobs were right and four were refused with `INPUT_NOT_ALLOWED`.

## Cost

One more request for an input in `data/` beside a `metadata/`.
