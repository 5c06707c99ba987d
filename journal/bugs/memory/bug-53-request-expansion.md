# Bug 53: One invalid request crashes the leader

Found by the model tester of the security area.

## Symptom

A `name` of 8 MB, a manifest entry with 4 MB of `columns`, or one of 50 KB whose `parameter` repeats a long key made the leader exit with
`OutOfMemoryError`. The client's retry ended the next leader.

## Cause

The limit of 64 KiB on options was checked after parsing, which copies the text several times and expands manifest entries.

## Fix

`BoundedJsonReader` rejects a string of over 512 KiB before Gson buffers it, and charges the values and characters outside `upload` against
20 MiB while it reads them. `BatchManifest` stops expanding an entry at 131,072 characters. All three limits exceed what a valid job needs.
A plain byte limit outside `upload` was rejected, because the documented limits allow 8 MiB of white space and repeated members.

## Tests

The rejections in `BoundedJsonReaderTest` and `BatchManifestTest` failed without the checks. Both also accept the largest valid options.

## Scripts

All three variants of `security/request_coordinator_crash` pass: two get 413, and one 400.
Ten kinds of request near the limits, sent at once to coordinators of 256 MiB with 4,150 jobs and again with a full catalog, ended no node.
