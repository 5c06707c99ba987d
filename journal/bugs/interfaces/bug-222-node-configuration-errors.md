# Bug 222: Configuration errors of a node exit with 1, or are accepted

Suspected by the model tester of the operations area, and shown by another model on real processes.

## Symptom

An absent configuration file and another node's data directory gave status 1, which the systemd unit retries forever.
`log-level=verbose` and an empty `machine-id` were accepted.

## Cause

The first two were not classified as usage errors, and the two values were not validated.

## Fix

All four exit with 2, as do an empty `id` and `advertise`. The levels `trace` and `off` still work.

Absent credentials still give status 1, on purpose. They can be absent during a copy or before a mount, and with status 2 the
node would stay down afterwards.

## Tests

`MainTest` and `DataDirectoryTest` failed with their new cases before the fix. The run on real processes was not repeated.
