# Bug 626: Neither client can submit a shared input of about 45,000 parts

Found by a model tester.

## Symptom

The submission exceeded 8 MiB, although 50,001 parts succeeded.

## Cause

A client offers the files that it sees, and omitted them only above a count.

## Fix

It also omits them above 8 MB of JSON, or 1 MB after compression, which is the limit of a log entry. The workers must then see the files.

## Tests

`OfferListerTest.offersOnlyTheChangeTimesOfNamesThatExceedARequestOrALogEntry`, and a test of the Python client.

## Cost

The compressed JSON only approximates the log entry, so an upload just below that limit can need `--upload`.
