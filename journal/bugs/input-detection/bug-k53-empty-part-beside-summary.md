# Known issue K53: A Parquet part without a row group is refused beside `_metadata`

## Symptom

The part was reported as a remainder of an earlier export.

## Cause

A summary lists files only through their row groups.

## Fix

The listing reads the unlisted parts up to the first that has a page. A file has none if its footer and trailer fill all of it after the signature, which needs no Thrift decoder.

## Tests

`InputListingTest.acceptsAnUnlistedPartWithoutARowGroup`, and `test_accepts_an_unlisted_parquet_part_only_without_pages` for the Python client.

## Cost

One read of at most 256 KiB for each such part. One with a larger footer is still refused.
