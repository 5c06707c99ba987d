# Bug 629: Checksum files hide an Iceberg table

Found by a model tester.

## Symptom

With 500 `.crc` files in `metadata/` on S3, `TABLE/data` was read with all overwritten rows, and the root was refused.

## Cause

The recognition looked at one page of names, in which a dot sorts first.

## Fix

If that page is full and has no evidence, the prefixes of the format's own names are listed.

## Tests

`TableStoreTest.recognizesAnIcebergTableBehindAPageOfChecksumFiles`. The tester's script passes.

## Cost

Up to four more requests, only for such a directory.
