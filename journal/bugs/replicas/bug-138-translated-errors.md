# Bug 138: A lack of file descriptors counts as a read error in a translated locale

Suspected by a model that read the replica fixes. It was not run on a real cluster.

## Symptom

Under `de_DE.UTF-8` a small Java program got "Zu viele offene Dateien". `BlockStore` looks for the English text, so by reading it
would discard healthy replicas.

## Cause

Java exposes no error number.

## Fix

`bin/winnow` sets `LANGUAGE=C`, with which the same program got "Too many open files". A timeout of `DiskPermit` no longer counts
as a read error either.

## Tests

There is no automated test, because it would need an installed translated locale.

## Cost

Messages of the operating system are in English.
